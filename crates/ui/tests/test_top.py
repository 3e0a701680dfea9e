"""Finding the busiest keys and the most contested files, by `ogv top` and on the page."""

import threading
import time
from contextlib import contextmanager

import ogv
from playwright.sync_api import expect

BEFORE_ALL = "2000-01-01"


@contextmanager
def others_landing(cluster, scope):
    """An agent lands a few edits a second meanwhile."""
    repo, done = ogv.connect(cluster.url, key=cluster.key("steady")), threading.Event()

    def land():
        while not done.wait(0.5):
            repo.land(repo.read(f"{scope}/seed").append("more\n"), message="More")

    thread = threading.Thread(target=land)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def contest(cluster, path, lines):
    """Leaves a conflict on each of so many lines of a file."""
    first, second = (ogv.connect(cluster.url, key=cluster.key(name)) for name in ("forerunner", "latecomer"))
    stale = second.read(path)
    for number in range(lines):
        first.land(first.read(path).replace(f"<{number}>", "first"), message="First")
    second.observe(first.token)
    for number in range(lines):
        assert second.land(stale.replace(f"<{number}>", f"second {number}"), message="Second").held


def test_a_key_that_works_on_a_branch_is_found_while_others_land(page, cluster, scope):
    rogue = ogv.connect(cluster.url, key=cluster.key("rogue"))
    with others_landing(cluster, scope):
        rogue.start_branch(scope, message="Much")
        work = rogue.on(scope)
        for number in range(60):
            work.land(work.read(f"{scope}/seed").append(f"{number}\n"), message="Much")
        cluster.run("ls", "--after", work.token)
        keys = {key["author"]: key for key in cluster.json("top", "--since", BEFORE_ALL, "-n", 1000)["keys"]}
        assert (keys["rogue"]["operations"], keys["rogue"]["on_branches"]) == (61, 61)
        assert keys["rogue"]["key"] == cluster.json("key", "show", key=cluster.key("rogue"))["key"]
        counts = [key["operations"] for key in keys.values()]
        assert counts == sorted(counts, reverse=True)
        expect(page.locator(".busy .rank", has_text="rogue")).to_contain_text("on branches")
    steady = next(key for key in cluster.json("top", "-n", 1000)["keys"] if key["author"] == "steady")
    assert steady["operations"] > steady["on_branches"] == 0

    short = cluster.json("top", "--since", BEFORE_ALL, "-n", 1)
    assert len(short["keys"]) == 1 <= short["more_keys"]
    assert b"rogue (agent of" in cluster.run("top", "--since", BEFORE_ALL, "-n", 1000)
    time.sleep(2)
    assert not {"rogue", "steady"} & {key["author"] for key in cluster.json("top", "--since", "1s")["keys"]}


def test_files_are_ranked_by_their_open_conflicts(page, cluster, copy, scope):
    text = "".join(f"<{number}>\na{number}\nb{number}\nc{number}\n" for number in range(9)).encode()
    copy("planter").land({"a": text, "b": text})
    contest(cluster, f"{scope}/a", 4)
    contest(cluster, f"{scope}/b", 9)
    ranked = cluster.json("top", "-n", 1000)["conflicts"]
    own = [(file["path"], file["open"]) for file in ranked["files"] if file["path"].startswith(scope)]
    assert ranked["exact"] and own == [(f"{scope}/b", 9), (f"{scope}/a", 4)]
    assert ranked["open"] == len(cluster.json("conflicts")["conflicts"])

    rows = page.locator(".disputed .rank", has_text=scope)
    expect(rows.locator(".number")).to_have_text(["9", "4"])
    rows.first.get_by_role("link").click()
    expect(page.locator(".outline .conflict")).to_have_count(9)
    page.goto(f"#/conflicts?path={scope}")
    expect(page.locator(".outline .contested .path")).to_have_text([f"{scope}/b", f"{scope}/a"])
