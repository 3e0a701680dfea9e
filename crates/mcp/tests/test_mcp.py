"""`ogv mcp`, through the official client."""

import re
import time
from contextlib import asynccontextmanager
from functools import partial

import anyio
import mcp
import ogv
import pytest

pytestmark = pytest.mark.anyio
READING = {"read", "list", "blame", "log", "conflicts", "show", "wait", "search", "branch"}
START = "one\ntwo\nthree\nfour\nfive\n"


@pytest.fixture
def anyio_backend():
    return "asyncio"


class Tools:
    def __init__(self, client):
        self.client = client

    async def __call__(self, tool, fails=False, **arguments):
        if tool not in READING:
            arguments.setdefault("message", "By tool")
        result = await self.client.call_tool(tool, arguments)
        [content] = result.content
        assert bool(result.is_error) == fails, content.text
        return content.text

    async def pages(self, tool, **arguments):
        """Follows each answer's own advice on how to get more."""
        pages = [await self(tool, **arguments)]
        while more := re.search(r'\[more: (\w+)=("?)(.*)\2\]$', pages[-1]):
            pages[-1] = pages[-1][: more.start()]
            pages.append(await self(tool, **arguments | {more[1]: more[3] if more[2] else int(more[3])}))
        return pages


@pytest.fixture
def host(cluster):
    @asynccontextmanager
    async def start(*args, mode="auto", key=None):
        env = cluster.env(key or cluster.key("mcp-agent"))
        server = mcp.StdioServerParameters(command="ogv", args=["mcp", *args], env=env)
        async with mcp.Client(server, mode=mode) as client:
            yield Tools(client)

    return start


@pytest.fixture
async def call(host):
    async with host() as tools:
        yield tools


@pytest.fixture
def rival(cluster):
    return ogv.connect(cluster.url, key=cluster.key("mcp-rival"))


@pytest.fixture
def here(request):
    return f"mcp/{request.node.name}"


@pytest.fixture
def path(rival, here):
    rival.land(ogv.create(f"{here}/file", START), message="Start")
    return f"{here}/file"


def change(rival, path, old, new):
    rival.latest()
    rival.land(rival.read(path).replace(old, new), message="By rival")
    time.sleep(0.002)  # Stamps are in milliseconds, and the earlier wins.


def version(page):
    return re.search(r", version (\w+)\n", page)[1]


def text(rival, path):
    rival.latest()
    return rival.read(path).text


@pytest.mark.parametrize("mode", ["auto", "legacy"])
async def test_every_tool_is_offered_with_a_plain_schema(host, mode):
    async with host(mode=mode) as call:
        tools = (await call.client.list_tools()).tools
        assert "decide" in call.client.instructions
    assert {tool.name for tool in tools} == READING | {
        "edit",
        "write",
        "move",
        "delete",
        "land",
        "decide",
        "undo",
        "switch",
        "review",
        "submit",
        "close",
        "pick",
    }
    assert all(tool.annotations.read_only_hint == (tool.name in READING) for tool in tools)
    assert all(tool.description and "$ref" not in str(tool.input_schema) for tool in tools)


async def test_an_empty_answer_says_if_the_path_is_misspelt(host, path):
    async with host() as call:
        assert await call("conflicts", path=path) == "No open conflicts."
        for tool in ("conflicts", "log"):
            assert (await call(tool, path=f"{path}x")).endswith(". The tree has nothing at that path.")


async def test_an_agent_edits_and_its_run_is_on_record(host, rival, path, here):
    async with host("--model", "m1", "--run", "r1") as call:
        page = await call("read", path=f"./{path}", start=2, end=3)
        assert page == f"{path}: lines 2-3 of 5, version {version(page)}\n2\ttwo\n3\tthree\n"
        op = (await call("edit", path=path, old="two", new="2", model="ignored"))[len("Landed ") : -1]
        await call("edit", path=path, old="2\nthree", new="2\n3")
        assert f"{op} mcp-agent (agent)\n2\t2\n" in await call("blame", path=path)
        assert f'"By tool" model=m1, run=r1 {path}' in await call("log", path=here)
        assert text(rival, path) == "one\n2\n3\nfour\nfive\n"
        await call("undo", labels={"run": "r1"})
        assert "read" in await call("edit", fails=True, path=path, old="one", new="1")
    assert text(rival, path) == START


async def test_several_files_land_together_or_not_at_all(call, rival, path, here):
    await call("write", path=f"{here}/old", content="x\n", model="m2")
    await call("read", path=path)
    changes = [
        {"path": path, "old": "one", "new": "1"},
        {"path": path, "move_to": f"{here}/dir/moved"},
        {"path": f"{here}/old", "delete": True},
        {"path": f"{here}/new", "content": "fresh"},
    ]
    refusal = await call("land", fails=True, changes=[*changes, {"path": path, "old": "six", "new": "6"}])
    assert refusal.startswith("not_found: ")
    assert await call("list", path=here) == f"{path}\n{here}/old\n"
    await call("land", changes=changes)
    await call("edit", path=f"{here}/dir/moved", old="five", new="5")
    await call("move", path=f"{here}/new", to=f"{here}/newer")
    await call("delete", path=f"{here}/newer")
    assert await call("list", path=f"{here}/") == f"{here}/dir/\n"
    assert text(rival, f"{here}/dir/moved") == "1\ntwo\nthree\nfour\n5\n"
    assert rival.log(here)[0].labels["model"] == "m2"


async def test_nothing_is_changed_unread(call, rival, path):
    assert "read" in await call("edit", fails=True, path=path, old="one", new="1")
    assert "exists" in await call("write", fails=True, path=path, content="")
    assert "read" in await call("delete", fails=True, path=path)
    assert "conflicts" in await call("decide", fails=True, id="ab", keep="all")
    assert "lables" in await call("undo", fails=True, author="mcp-rival", lables={"run": "1"})
    assert text(rival, path) == START


async def test_a_rewrite_needs_every_line_read_even_if_they_move(call, rival, path):
    await call("read", path=path, end=2)
    change(rival, path, "one\n", "")
    await call("read", path=path, start=3)
    assert "from line 2" in await call("write", fails=True, path=path, content="short\n")
    await call("read", path=path)
    await call("write", path=path, content="x" * 30_000 + "\n")
    assert text(rival, path) == "x" * 30_000 + "\n"


async def test_a_rewrite_never_undoes_what_the_agent_was_not_shown(call, rival, path):
    await call("read", path=path)
    change(rival, path, "five", "5")
    await call("edit", path=path, old="one", new="1")
    await call("read", path=path, start=1, end=2)
    await call("write", path=path, content="1\n2\nthree\nfour\nfive\n")
    assert text(rival, path) == "1\n2\nthree\nfour\n5\n"
    assert "line 5" in await call("edit", fails=True, path=path, old="five", new="V")
    assert "line 5" in await call("delete", fails=True, path=path)
    await call("read", path=path, start=5)
    await call("edit", path=path, old="5", new="V")
    assert text(rival, path) == "1\n2\nthree\nfour\nV\n"


@pytest.mark.parametrize(
    ("decision", "line"),
    [
        ({"keep": "mcp-agent"}, "mine"),
        ({"keep": "all"}, "theirs\nmine"),
        ({"old": "theirs", "new": "ours"}, "ours"),
        ({"content": START.replace("two", "ours")}, "ours"),
    ],
)
async def test_an_edit_against_an_old_read_is_a_small_conflict(call, rival, path, decision, line):
    await call("read", path=path)
    change(rival, path, "two", "theirs")
    answer = await call("edit", path=path, old="two", new="mine")
    assert len(answer) < 1000 and "-two\n+theirs\n" in answer and "-two\n+mine\n" in answer
    assert await call("conflicts", path=path, mine=True) in answer
    await call("read", path=path)
    change(rival, path, "five", "5")
    await call("decide", id=re.search(r"conflict (\w+) in", answer)[1], **decision)
    assert text(rival, path) == f"one\n{line}\nthree\nfour\n5\n"
    assert await call("conflicts", path=path) == "No open conflicts."


async def test_a_large_conflict_is_paged_and_later_contenders_stay_open(call, rival, path):
    file = rival.read(path)
    for number in range(200):
        rival.land(file.append(f"entry {number}\n"), message="Append")
    brief = await call("conflicts", path=path)
    assert len(brief) < 1000 and "200 contenders" in brief
    conflict = re.search(r'id="(\w+)"', brief)[1]
    pages = await call.pages("conflicts", id=conflict)
    assert max(map(len, pages)) <= 4000
    assert sorted(map(int, re.findall(r"\+entry (\d+)", "".join(pages)))) == list(range(200))
    late = rival.land(file.append("late\n"), message="Late")
    await call("decide", id=conflict, keep="all")
    assert sorted(text(rival, path).splitlines()[5:]) == sorted(f"entry {number}" for number in range(200))
    assert late.op[:12] in await call("conflicts", path=path)
    assert len("".join(await call.pages("log", path=path)).splitlines()) == 203


async def test_long_files_and_lists_come_whole_in_pages(call, rival, here):
    lines = [f"line {number} of a long file" for number in range(5000)]
    files = [ogv.create(f"{here}/{number:03}", "") for number in range(300)]
    rival.land(ogv.create(f"{here}/long", "\n".join(lines)), *files, message="Many")
    for tool in ("read", "blame"):
        assert re.findall(r"\t(.*)", "".join(await call.pages(tool, path=f"{here}/long"))) == lines
    assert "".join(await call.pages("list", path=here)).splitlines() == [each.path for each in rival.ls(here)]
    empty = [rival.read(f"{here}/{number:03}") for number in range(10)]
    for word in ("a\n", "b\n"):
        rival.land(*(file.append(word) for file in empty), message="Clash", each_file=True)
    listed = re.findall(r"conflict \w+ in (.*):", "".join(await call.pages("conflicts", path=here)))
    assert sorted(listed) == [file.path for file in empty]


async def test_files_as_people_save_them_keep_their_bytes(call, rival, here):
    rival.land(
        ogv.create(f"{here}/a", b"caf\xe9\r\nb\r\nc\r\n"), ogv.create(f"{here}/b", b"\0\1"), message="Odd"
    )
    assert "not UTF-8" in await call("read", path=f"{here}/a")
    assert "U+FFFD" in await call("write", fails=True, path=f"{here}/a", content="caf\ufffd\r\n")
    await call("edit", path=f"{here}/a", old="b\nc", new="B\nC\nD")
    assert text(rival, f"{here}/a") == "caf\udce9\r\nB\r\nC\r\nD\r\n"
    assert (await call("read", path=f"{here}/b")).startswith(f"{here}/b: binary, 2 bytes, version ")
    await call("delete", path=f"{here}/b")


async def test_rewriting_a_crlf_file_changes_only_the_lines_that_differ(call, rival, here):
    path = f"{here}/a"
    rival.land(ogv.create(path, "a\r\nb\r\n"), message="From Windows")
    await call("read", path=path)
    await call("write", path=path, content="a\nB\n")
    rival.latest()
    lines = [(line.author, line.text) for line in rival.blame(path)]
    assert lines == [("mcp-rival", "a\r\n"), ("mcp-agent", "B\r\n")]
    await call("edit", path=path, old="\r\n", new="\n", all=True)
    assert text(rival, path) == "a\nB\n"


async def test_repeating_an_unconfirmed_edit_applies_it_once(cluster, host, rival, path):
    async with host("--timeout", "3") as call:
        await call("read", path=path)
        with cluster.frozen():
            assert (await call("edit", fails=True, path=path, old="one", new="one\nmore")).startswith(
                "not_conf"
            )
        rival.latest()
        await call("read", path=path)
        assert "came first. Landed" in await call("edit", fails=True, path=path, old="one", new="one\nmore")
        assert await call("land", changes=[]) == "No change is waiting to be confirmed."
    assert text(rival, path) == START.replace("one", "one\nmore")


async def test_an_edit_follows_a_move_and_contends_with_a_delete(call, rival, path, here):
    await call("read", path=path)
    rival.land(rival.read(path).move(f"{here}/moved"), message="Move")
    assert f"is now {here}/moved" in await call("edit", path=path, old="one", new="1")
    await call("read", path=f"{here}/moved")
    rival.latest()
    rival.land(rival.read(f"{here}/moved").delete(), message="Delete")
    answer = await call("edit", path=f"{here}/moved", old="two", new="2")
    assert "deleted_and_edited" in answer and "@ deletes it" in answer
    await call("decide", id=re.search(r"conflict (\w+) in", answer)[1], keep="mcp-agent")
    assert text(rival, f"{here}/moved") == "1\n2\nthree\nfour\nfive\n"


async def test_an_answer_says_when_it_may_lack_acknowledged_work(call, cluster, path):
    assert "incomplete" not in await call("read", path=path)
    with cluster.frozen(but=1):
        assert (await call("read", path=path)).startswith("[incomplete: ")
    cluster.wait_until_ready()
    assert "incomplete" not in await call("read", path=path)


async def test_a_stray_url_is_refused_in_a_working_copy(cluster, path, tmp_path):
    """The copy's own cluster is gone by then, and the variable names the one that the tests share."""
    own = cluster.json("cluster", "up", tmp_path / "own", "--nodes", 1)["nodes"][0]["url"]
    try:
        cluster.run("clone", own, tmp_path / "copy")
    finally:
        cluster.run("cluster", "down", tmp_path / "own")
    for args, answer in [([], "unset OGV_URL"), (["--url", cluster.url], "three")]:
        server = mcp.StdioServerParameters(
            command="ogv", args=["mcp", *args], env=cluster.env(), cwd=tmp_path / "copy"
        )
        async with mcp.Client(server) as client:
            assert answer in await Tools(client)("read", fails=not args, path=path)


@pytest.mark.parametrize("theirs", [("five", "5"), ("five\n", ""), ("five\n", "five\nsix\n")])
@pytest.mark.parametrize("by_sibling", [False, True])
async def test_two_conversations_on_one_server_undo_nothing(call, rival, path, theirs, by_sibling):
    first = version(await call("read", path=path))
    if by_sibling:
        await call("read", path=path)
        await call("edit", path=path, old=theirs[0], new=theirs[1])
    else:
        change(rival, path, *theirs)
        await call("read", path=path)
    stale, both = START.replace("one", "1"), START.replace("one", "1").replace(*theirs)
    assert "`version`" in await call("write", fails=True, path=path, content=stale)
    await call("write", path=path, content=stale, version=first)
    assert text(rival, path) == both
    await call("edit", path=path, old="1", new="I", version=first)
    assert text(rival, path) == both.replace("1", "I")


async def test_a_version_is_needed_only_to_change_what_came_between_two_reads(call, rival, path):
    await call("read", path=path)
    change(rival, path, "five", "5")
    second = version(await call("read", path=path))
    assert "line 5" in await call("delete", fails=True, path=path)
    await call("write", path=path, content="1\ntwo\nthree\nfour\n5\n")
    await call("write", path=path, content="I\ntwo\nthree\nfour\n5\n")
    assert "line 5" in await call("write", fails=True, path=path, content="short\n")
    assert "read it again" in await call("write", fails=True, path=path, content="", version="other")
    await call("write", path=path, content="short\n", version=second)
    assert text(rival, path) == "short\n"


async def test_cancelled_work_stops_if_unsent_and_applies_once_if_sent(cluster, call, rival, path, here):
    """A move reads before it sends, so it is never sent to frozen nodes. The edit is, once the server has the rules."""
    kept = f"{here}/kept"
    await call("write", path=kept, content="x\n")
    for turn in range(1, 10):
        await call("read", path=path)
        edit = {"path": path, "old": "one", "new": "one\nmore"}
        with cluster.frozen():
            with anyio.move_on_after(1):
                async with anyio.create_task_group() as calls:
                    calls.start_soon(partial(call, "edit", **edit))
                    await anyio.sleep(0.3)
                    calls.start_soon(partial(call, "move", path=kept, to=f"{here}/moved"))
            # By its answer, the cancellations have arrived.
            await call.client.list_tools(cache_mode="refresh")
        assert (await call("edit", **edit, message="Again")).startswith("Landed")
        assert (text(rival, path), text(rival, kept)) == (
            START.replace("one", "one" + "\nmore" * turn),
            "x\n",
        )
        if next(iter(rival.log(path))).message != "Again":
            return
    pytest.fail("the edit was never sent before it was cancelled")


async def test_with_a_persons_key_the_lines_are_their_agents(cluster, host, rival, here):
    key = cluster.key("mcp-ada", agent=False)
    for number, (args, credit) in enumerate(
        [
            ([], ("mcp-ada-mcp", "agent", "mcp-ada")),
            ([], ("mcp-ada-mcp", "agent", "mcp-ada")),
            (["--name", "scribe"], ("scribe", "agent", "mcp-ada")),
            (["--key", str(key)], ("mcp-ada", "person", None)),
        ]
    ):
        async with host(*args, key=key) as call:
            await call("write", path=f"{here}/{number}", content="x\n")
        rival.latest()
        assert [(it.author, it.kind, it.sponsor) for it in rival.blame(f"{here}/{number}")] == [credit]
    assert [each["name"] for each in cluster.json("key", "list")["keys"]].count("mcp-ada-mcp") == 1


@pytest.mark.parametrize(
    ("data", "mode"),
    [
        (b"a.txt", "symlink"),
        ("a b\n".encode("utf-16"), "file"),
        ("\u4e61\u4e61\u4f60".encode("utf-16")[:-2] + b"\x60\x4f", "file"),
        (b"\x89PNG\r\n\x1a\n\0\0a", "file"),
    ],
    ids=["link", "utf_16", "utf_16_with_no_nul", "png"],
)
async def test_what_is_not_shown_as_a_document_is_not_edited(call, rival, here, data, mode):
    rival.land(ogv.create(f"{here}/f", data, mode=mode), message="Odd")
    await call("read", path=f"{here}/f")
    assert "delete" in await call("write", fails=True, path=f"{here}/f", content="text\n")
    assert "delete" in await call("edit", fails=True, path=f"{here}/f", old="a", new="bc", all=True)
    rival.latest()
    assert rival.read(f"{here}/f").data == data


async def test_a_rewrite_keeps_the_bytes_that_a_model_cannot_see(call, rival, here):
    marked, latin = f"{here}/marked", f"{here}/latin"
    rival.land(ogv.create(marked, "\ufeffa\r\nb\nc\r\n"), ogv.create(latin, b"caf\xe9\nb\n"), message="Odd")
    for path in (marked, latin):
        await call("read", path=path)
    await call("write", path=marked, content="a\nB\nc\n")
    assert text(rival, marked) == "\ufeffa\r\nB\nc\r\n"
    assert "garbled" in await call("edit", fails=True, path=latin, old="b", new="\u00fc")


async def test_replacing_everywhere_names_the_places_that_came_after_the_read(call, rival, path):
    await call("read", path=path)
    change(rival, path, "five\n", "five\nsix\nagain one\n")
    assert f"Not replaced in {path} at line 7" in await call("edit", path=path, old="one", new="1", all=True)
    await call("read", path=path)
    assert "Not replaced" not in await call("edit", path=path, old="one", new="one 1", all=True)


async def test_a_conflict_that_changed_between_two_looks_is_decided_as_its_decider_saw_it(call, rival, path):
    file = rival.read(path)
    first, _ = [rival.land(file.replace("two", word), message=word) for word in ("a", "b")]
    conflict, state = re.search(r"conflict (\w+) .* state (\w+)", await call("conflicts", path=path)).groups()
    late = rival.land(file.replace("two", "c"), message="Late")
    await call("conflicts", path=path)
    assert "`state`" in await call("decide", fails=True, id=conflict, keep=first.op)
    await call("decide", id=conflict, keep=first.op, state=state)
    assert late.op[:12] in await call("conflicts", path=path)


async def test_an_operation_is_shown_and_a_directory_moves(call, rival, path, here):
    op = rival.land(rival.read(path).replace("four", "4"), message="Use a digit\n\nIt is shorter.").op
    assert await call("show", op=op[:12]) == (
        f"{op[:12]} by mcp-rival (agent)\n|Use a digit\n|\n|It is shorter.\n"
        f"{path}: changed, applied\n@ line 1\n one\n two\n three\n-four\n+4\n five\n"
    )
    assert re.fullmatch(r"Landed \w+\.", await call("move", path=here, to=f"{here}-moved"))
    assert await call("list", path=f"{here}-moved") == f"{here}-moved/file\n"
    await call("write", path=f"{here}/shim", content="")
    assert await call("list", path=here) == f"{here}/shim\n"


async def test_the_log_goes_on_where_a_page_ended_even_within_one_millisecond(call, rival, here):
    changes = [rival.sign(ogv.create(f"{here}/{number}", ""), message="x" * 150) for number in range(60)]
    ops = [rival.send(change).op[:12] for change in changes]
    pages = await call.pages("log", path=here)
    assert len(pages) > 3 and sorted(row[:12] for row in "".join(pages).splitlines()) == sorted(ops)
