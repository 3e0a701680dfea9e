"""Searching, landing on a condition and granting limited keys, through each interface that has them."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import ogv
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from ways_in import CommandLine, Http, Mcp, Page, Python, Refused


@pytest.fixture
def ada(cluster):
    return ogv.connect(cluster.url, key=cluster.key("ada", agent=False))


@pytest.fixture
def scope(ada, request):
    scope = re.sub(r"\W", "-", request.node.name)
    files = {"lib.py": "def greet():\n    pass\n", "use.py": "greet()\nregreet()\n", "notes.md": "greet\n"}
    ada.land(*(ogv.create(f"{scope}/{name}", text) for name, text in files.items()), message="Start")
    return scope


@pytest.fixture
def me(cluster, way, scope, tmp_path):
    me = way(cluster, cluster.key("me"), scope, tmp_path)
    yield me
    if process := getattr(me, "process", None):
        with process:
            process.terminate()


def grep(me, word, scope):
    """The path, line from 1 and author of each match of a whole word in a Python file."""
    match me:
        case CommandLine():
            found = me.run("grep", "-w", "-g", "*.py", word, scope)["matches"]
            return [(each["path"], each["line"], each["author"]) for each in found]
        case Page():
            query = {"text": word, "path": scope, "name": "*.py", "regex": False, "word": True, "case": True}
            return [
                (each["path"], each["line"], each["who"]["name"])
                for each in me.api("search", **query)["matches"]
            ]
        case Python():
            found = me.call("grep", word, scope, word=True, globs=["*.py"])
            return [(each.path, each.number + 1, each.author) for each in found]
        case Http():
            files = me.call("search", pattern=word, path=scope, word="true", name="*.py")["items"]
            return [
                (file["path"], each["line"] + 1, each["author"]) for file in files for each in file["matches"]
            ]
    found = []
    for row in me.call("search", pattern=word, path=scope, word=True, name="*.py").splitlines()[1:]:
        if ": version " in row:
            path = row.partition(":")[0]
        elif row.startswith("by "):
            author = row.split()[1]
        else:
            found.append((path, int(row.split()[0]), author))
    return found


@pytest.mark.parametrize("way", [CommandLine, Python, Mcp, Http, Page])
def test_a_search_gives_each_line_with_its_author(cluster, me, scope):
    bob = ogv.connect(cluster.url, key=cluster.key("bob"))
    bob.land(bob.read(f"{scope}/use.py").splice(2, 2, "print(greet)\n"), message="Add")
    lib, use = f"{scope}/lib.py", f"{scope}/use.py"
    assert grep(me, "greet", scope) == [(lib, 1, "ada"), (use, 1, "ada"), (use, 3, "bob")]
    with pytest.raises(Refused, match="not_found"):
        grep(me, "greet", f"{scope}/misspelt")


@pytest.mark.parametrize("way", [Http])
def test_pages_context_and_names(ada, me, scope):
    first = me.call("search", pattern="greet", path=scope, limit=3, context=1)
    rest = me.request("search", pattern="greet", path=scope, cursor=first["next"], at=first["token"])
    assert first["items"][0]["matches"][0]["below"] == "    pass\n" and rest["next"] is None
    assert [each["text"] for each in rest["items"][0]["matches"]] == ["regreet()\n"]
    assert [each["path"] for each in me.call("search", name="NOTES", path=scope)["items"]] == [
        f"{scope}/notes.md"
    ]
    assert ada.find("*.py", scope, limit=1) == [f"{scope}/lib.py"]
    assert [(each.above, each.text) for each in ada.grep("pass", scope, context=2)] == [
        ("def greet():\n", "    pass\n")
    ]


@pytest.mark.parametrize("way", [Mcp])
def test_a_model_renames_what_it_has_found_without_reading_it(ada, me, scope):
    ada.land(
        *(ogv.create(f"{scope}/many/{n}", "greet()\n" * 9 + "regreet\n") for n in range(60)), message="Add"
    )
    page, rows = me.call("search", pattern="greet", path=scope, word=True), []
    while more := re.search(r'\[more: after="(.*)"\]$', page):
        assert len(page) < 13_000
        rows += page.splitlines()
        page = me.call("search", pattern="greet", path=scope, word=True, after=more[1])
    assert sum("\t" in row for row in rows + page.splitlines()) == 3 + 60 * 9 and rows

    def rename():
        found = me.call("search", pattern="greet", path=scope, word=True, files_only=True)
        step = {"old": "greet", "new": "hail", "all": True, "word": True}
        changes = [
            {"path": path, "version": v, **step} for path, v in re.findall(r"(\S+): version (\w+)", found)
        ]
        return lambda: me.save("land", changes=changes, if_unchanged=found.split()[1])

    land = rename()
    ada.land(ogv.create(f"{scope}/late.py", "greet()\n"), message="A new caller")
    with pytest.raises(Refused, match="late.py changed after that search"):
        land()
    assert not rename()().held
    ada.latest()
    assert ada.conflicts(scope) == [] and ada.grep("greet", scope, word=True) == []
    assert ada.read(f"{scope}/use.py").text == "hail()\nregreet()\n"


def conditional(me, scope, path, text):
    """A call that writes a file if nothing in `scope` changes from now on. It gives the changed paths otherwise."""
    if isinstance(me, CommandLine):
        me.read()
        (me.root / path).write_text(text)

        def land():
            try:
                me.run("land", "-m", "Change", "--if-unchanged")
            except Refused as refusal:
                me.run("sync", "--discard", path)
                return re.findall(rf"{scope}/[\w.]+", refusal.args[1]["error"]["message"])
    elif isinstance(me, Python):
        file = me.call("read", path)

        def land():
            landed = me.repo.land(file.write(text), message="Change", if_unchanged=file.token, within=[scope])
            return None if landed.saved else [each.path for each in landed.files]
    else:
        token = me.call("file", path=path)["token"]

        def land():
            change = [{"path": path, "at": token, "text": text}]
            draft = me.request(
                "drafts",
                {"message": "Change", "change": change, "if_unchanged": {"since": token, "paths": [scope]}},
            )
            outcome = me.send(draft)["outcome"]
            return None if outcome["saved"] else [each["path"] for each in outcome["files"]]

    return land


@pytest.mark.parametrize("way", [CommandLine, Python, Http])
def test_of_two_racing_changes_with_a_condition_at_most_one_lands(cluster, ada, me, scope):
    lib, use, rival = f"{scope}/lib.py", f"{scope}/use.py", Python(cluster, cluster.key("bob"))
    land = conditional(me, scope, lib, "stale\n")
    ada.land(ada.read(use).write("changed\n"), message="First")
    assert land() == [use]
    land = conditional(me, scope, lib, "fresh\n")
    ada.land(ogv.create(f"{scope}-elsewhere", ""), message="Outside")
    assert land() is None
    with ThreadPoolExecutor() as pool:
        for number in range(8):
            lands = [
                conditional(me, scope, lib, f"{number}\n"),
                conditional(rival, scope, use, f"{number}\n"),
            ]
            have_landed = [changed is None for changed in pool.map(lambda land: land(), lands)]
            ada.latest()
            assert (
                [ada.read(path).text == f"{number}\n" for path in (lib, use)] == have_landed != [True, True]
            )
    assert ada.conflicts(scope) == []


@pytest.mark.parametrize("way", [Http])
def test_an_orchestrator_hands_out_narrower_keys_and_its_sponsor_stops_them_all(
    cluster, way, scope, tmp_path
):
    grace = cluster.key("grace", agent=False)
    lead, scribe, brief = (tmp_path / name for name in ("lead", "scribe", "brief"))
    limits = ["--can-grant", "--write", scope, "--expires", "1h"]
    cluster.run("key", "new", lead, "--name", "lead", "--agent", *limits, key=grace)
    leading = ogv.connect(cluster.url, key=lead)
    leading.new_key(scribe, name="scribe", write=[f"{scope}/notes.md"])
    with pytest.raises(ogv.Error, match="more rights"):
        leading.new_key(tmp_path / "wide", name="wide", write=[""])
    http = way(cluster, lead, scope, tmp_path)
    reader = Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex()
    http.send(http.call("drafts", {"message": "", "grant": {"key": reader, "name": "reader", "write": []}}))

    writing = ogv.connect(cluster.url, key=scribe)
    writing.land(writing.read(f"{scope}/notes.md").write("mine\n"), message="Inside")
    for edit in (
        writing.read(f"{scope}/lib.py").delete(),
        writing.read(f"{scope}/notes.md").move(f"{scope}/out"),
    ):
        with pytest.raises(ogv.Error, match=f'limited to "{scope}/notes.md"'):
            writing.land(edit, message="Outside")
    leading.new_key(brief, name="brief", expires=0.2)
    time.sleep(0.3)
    with pytest.raises(ogv.Error, match="expired"):
        ogv.connect(cluster.url, key=brief)

    keys = {key["name"]: key for key in cluster.json("key", "list", "--sponsor", "grace")["keys"]}
    writes = {"lead": [scope], "scribe": [f"{scope}/notes.md"], "reader": [], "brief": [scope]}
    assert {name: key["write"] for name, key in keys.items()} == writes
    assert keys["scribe"]["expires"] == keys["lead"]["expires"] and keys["brief"]["expired"]
    assert len(cluster.json("key", "revoke", "--sponsor", "grace", key=grace)["revoked"]) == 3
    for key in (lead, scribe):
        with pytest.raises(ogv.Error, match="revoked"):
            ogv.connect(cluster.url, key=key).read(f"{scope}/notes.md")
    cluster.run("undo", "--sponsor", "grace", key=grace)
    assert cluster.run("cat", f"{scope}/notes.md") == b"greet\n"


@pytest.mark.parametrize("way", [Mcp])
def test_the_past_is_read_searched_and_listed_from(cluster, ada, me, scope, tmp_path):
    first, path = ada.log(scope)[0].op, f"{scope}/notes.md"
    ada.land(ada.read(path).write("later\n"), message="Second")
    assert me.call("read", path=path, at=first[:12]) == f"{path}: lines 1-1 of 1\n1\tgreet\n"
    assert me.call("search", pattern="greet", path=path, at=first) == f"{path}\nby ada (person)\n1\tgreet\n"
    with pytest.raises(Refused, match="read"):
        me.save("edit", path=path, old="greet", new="hail")
    http = Http(cluster, cluster.key("me"), scope, tmp_path)
    assert [each["message"] for each in http.call("log", path=scope, since=first)["items"]] == ["Second"]
    assert [each.message for each in ada.log(scope, since=first)] == ["Second"]
    assert re.findall('"(.*)"', me.call("log", path=scope, since=first)) == ["Second"]
