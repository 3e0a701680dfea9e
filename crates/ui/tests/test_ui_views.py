"""What the page shows."""

import os
import runpy
import signal
import subprocess
from pathlib import Path

import ogv
import pytest
from playwright.sync_api import expect

Http = runpy.run_path(Path(__file__).parents[3] / "examples/http_agent.py")["Repository"]
MARKUP = '<img src=x onerror="window.ran=1">'


def test_a_file_shows_who_wrote_each_line_and_follows_changes(page, copy, scope):
    copy("writer", agent=False).land({"src/a.txt": b"one\r\ntwo\r\nthree\r\n"})
    agent = copy("fixer")
    agent.land({"src/a.txt": b"one\r\n2\r\nthree\r\n"}, "Use a digit")
    page.locator("header").get_by_role("link", name="Files").click()
    for name in (scope, "src", "a.txt"):
        page.locator(".tree").get_by_role("link", name=name, exact=True).click()
    expect(page.locator(".line code")).to_have_text(["one", "2", "three"])
    expect(page.locator(".line .who")).to_have_text(["writer", "fixer", "writer"])
    expect(page.locator(".line .who.agent")).to_have_text("fixer")

    page.locator(".line .who.agent").click()
    expect(page.locator("#drawer .message")).to_have_text("Use a digit")
    expect(page.locator("#drawer .removed code")).to_have_text("two")
    expect(page.locator("#drawer .same")).to_have_text(["1one", "3three"])
    page.keyboard.press("Escape")
    agent.land({"src/a.txt": b"one\r\n2\r\n3\r\n"})
    expect(page.locator(".line code")).to_have_text(["one", "2", "3"])


def test_a_long_file_and_a_wide_directory_come_in_parts(page, copy, scope):
    files = {f"wide/{number:03}": b"x\n" for number in range(620)}
    copy("writer", agent=False).land(files | {"long": b"".join(b"%d\n" % (n + 1) for n in range(500_000))})
    page.goto(f"#/files/{scope}/long?line=345678")
    expect(page.locator(".line.chosen code")).to_have_text("345678")
    expect(page.locator(".line.chosen")).to_be_in_viewport()
    page.locator(".window").evaluate("list => list.scrollTop = list.scrollHeight")
    expect(page.locator(".line code", has_text="500000")).to_be_in_viewport()
    assert page.locator(".line").count() < 300

    page.goto(f"#/files/{scope}/wide")
    expect(page.locator(".listing .entry")).to_have_count(500)
    page.locator(".listing .more").click()
    expect(page.locator(".listing .entry")).to_have_text([f"{number:03}" for number in range(620)])


def test_contents_names_and_messages_stay_text(page, copy, scope):
    name = f"{MARKUP} #?%41"
    files = {name: f"{MARKUP}\nif \u202eadmin\n".encode(), os.fsdecode(b"z\xff"): b"\0\1"}
    copy(MARKUP).land(files, MARKUP)
    page.goto(f"#/files/{scope}")
    page.locator(".listing").get_by_text("z\ufffd").click()
    expect(page.locator(".text")).to_contain_text("binary file of 2 bytes")
    page.locator(".tree").get_by_text(name).click()
    expect(page.locator(".line code")).to_have_text([MARKUP, "if ‹U+202E›admin"])
    expect(page.locator(".line .who")).to_have_text(MARKUP)
    page.locator(".bar").get_by_role("link", name="History").click()
    page.locator(".op .subject", has_text=MARKUP).click()
    expect(page.locator("#drawer .message")).to_have_text(MARKUP)
    assert page.locator("#stage img").count() == 0 and page.evaluate("window.ran") is None


def test_activity_and_history_show_new_operations(page, cluster, copy, scope):
    expect(page.locator(".feed .op").first).to_be_visible()
    busy = copy("busy")
    for number in range(4):
        busy.land({"hot": b"%d\n" % number}, f"Count to {number}")
    expect(page.locator(".feed .subject").first).to_have_text("Count to 3")
    expect(page.locator(".rank", has_text=f"{scope}/hot").locator(".number")).to_have_text("4")
    operations = page.locator("a.stat", has_text="Operations").locator("strong")
    expect(operations).to_have_text(f"{cluster.json('digest')['operations']:,}")

    page.locator("header").get_by_role("link", name="History").click()
    page.get_by_label("Author").fill("busy")
    page.keyboard.press("Enter")
    expect(page.locator(".op .subject")).to_have_text([f"Count to {number}" for number in (3, 2, 1, 0)])
    # Three edges, each drawn in the two rows that it joins.
    expect(page.locator(".graph path:not(.stub)")).to_have_count(6)


def test_activity_marks_a_change_that_is_withdrawn_after_it_was_shown(page, cluster, copy, scope):
    def while_landing(route):
        update = route.fetch().json()
        new = [row["id"] for row in update["rows"]]
        rows = [row | {"withdrawn": False} for row in update["rows"]]
        ends = [end for end in update.get("withdrawn", ()) if end[0] not in new]
        route.fulfill(json=update | {"rows": rows, "withdrawn": ends})

    expect(page.locator(".feed .op").first).to_be_visible()
    page.route("**/api/activity", while_landing)
    late = Http(cluster.nodes[0]["url"], cluster.key("late"), cluster.directory / "cluster/ca.pem")
    other = copy("other")
    other.land({"first": b"0\n"})
    at = late.call("latest")["token"]
    other.land({"first": b"1\n"})
    # Its condition holds, so it is saved. Then it is found stale.
    change = [{"path": f"{scope}/first", "at": at, "text": "late\n"}]
    with pytest.raises(RuntimeError, match="withdrawn"):
        late.land("Untested", change=change, if_unchanged={"since": at, "paths": [f"{scope}/tested"]})
    row = page.locator(".feed .op", has_text="Untested")
    expect(row).to_be_visible()
    other.land({"second": b"2\n"})
    expect(row.locator(".tag")).to_have_text("withdrawn")
    page.unroute_all(behavior="ignoreErrors")


def test_the_regions_digests_are_compared_on_request(page, cluster):
    page.locator("header").get_by_role("link", name="Cluster").click()
    expect(page.locator(".nodes .tag")).to_have_text(["ready"] * 3)
    tree = cluster.json("digest")["tree"]
    page.get_by_role("button", name="Compare the regions").click()
    expect(page.get_by_role("status")).to_have_text("All 3 regions agree.")
    token = page.locator(".digests p .id").inner_text()
    assert cluster.json("digest", "--at", token)["tree"] == tree
    expect(page.locator(f'.digests td:nth-child(3)[title="{tree}"]')).to_have_count(3)


def test_a_frozen_node_shows_and_no_other_region_answers_for_it(page, cluster):
    page.goto("#/cluster")
    os.kill(cluster.nodes[2]["pid"], signal.SIGSTOP)
    try:
        expect(page.locator("#health")).to_have_text("1 of 3 not ready")
        page.get_by_role("button", name="Compare the regions").click()
        expect(page.get_by_role("status")).to_have_text("2 of 3 regions answered, and they agree.")
    finally:
        os.kill(cluster.nodes[2]["pid"], signal.SIGCONT)
    expect(page.locator("#health")).to_have_text("healthy")


def test_a_cluster_that_is_out_of_reach_is_not_called_healthy(page, cluster):
    page.goto("#/cluster")
    expect(page.locator("#health")).to_have_text("healthy")
    with cluster.frozen():
        expect(page.locator("#health")).to_have_text("out of reach")
        expect(page.locator(".nodes .tag")).to_have_text(["unreachable"] * 3)
    expect(page.locator("#health")).to_have_text("healthy")


def test_a_link_at_a_tag_shows_the_tree_as_it_was(page, cluster, copy, scope):
    writer, tag = copy("writer", agent=False), "v1 & é"
    writer.land({"f": b"old\n", "gone": b"x\n"}, "Before")
    cluster.run("tag", tag)
    writer.land({"f": b"new\n", "gone": None}, "After")
    page.locator("header").get_by_role("link", name="Tags").click()
    page.get_by_role("link", name=tag).click()
    for name in (scope, "gone", "f"):
        page.locator(".tree").get_by_role("link", name=name, exact=True).click()
    expect(page.locator(".line code")).to_have_text(["old"])
    page.locator(".bar").get_by_role("link", name="History").click()
    expect(page.locator(".op .subject")).to_have_text(["Before"])
    page.get_by_role("link", name="Back to now").click()
    expect(page.locator(".op .subject")).to_have_text(["After", "Before"])
    page.goto(f"?at=v1+%26+%C3%A9#/files/{scope}/f")
    expect(page.locator(".line code")).to_have_text(["old"])
    page.goto(f"#/files/{scope}/f?at=v0")
    expect(page.locator(".pane .notice")).to_contain_text("neither a whole token nor a tag")


def test_a_browser_that_is_let_in_goes_on_to_the_place_it_asked_for(browser, link, copy, scope):
    copy("writer", agent=False).land({"f": b"wanted\n"})
    tab = browser.new_page()
    tab.goto(f"{link.split('#')[0]}#/files/{scope}/f")
    expect(tab.locator("main")).to_contain_text("has not been let in")
    tab.goto(link)
    expect(tab.locator(".line code")).to_have_text(["wanted"])
    tab.close()


def test_links_and_the_open_file_follow_a_move_and_a_file_is_found_by_name(page, cluster, scope):
    agent = ogv.connect(cluster.url, key=cluster.key("mover"))
    agent.land(ogv.create(f"{scope}/before", "text\n"), message="Add")
    link = page.locator(".feed .path", has_text=f"{scope}/before").get_attribute("href")
    page.goto(link)
    expect(page.locator(".line code")).to_have_text(["text"])
    agent.land(agent.read(f"{scope}/before").move(f"{scope}/deep/Wanderer.txt"), message="Move")
    expect(page.locator(".crumbs")).to_contain_text("Wanderer.txt")
    page.goto("#/cluster")
    page.goto(link)
    expect(page.locator(".crumbs")).to_contain_text("Wanderer.txt")
    page.goto("#/cluster")
    page.keyboard.press("/")
    page.keyboard.type("wanderer\n")
    expect(page.locator(".line code")).to_have_text(["text"])


def test_a_search_shows_lines_with_authors_in_pages_and_leads_to_them(page, copy, scope):
    copy("writer", agent=False).land(
        {"a.py": b"hay\n" + MARKUP.encode() + b" Needle\n", "b.md": b"needles\n" * 250}
    )
    page.locator("header").get_by_role("link", name="Search").click()
    page.get_by_label("Path", exact=True).fill(scope)
    page.get_by_label("Text to find").fill("needle")
    page.keyboard.press("Enter")
    expect(page.get_by_role("status")).to_have_text("200 lines so far")
    page.locator(".more").click()
    expect(page.locator(".hit")).to_have_count(251)
    expect(page.locator(".hits .file")).to_have_text([f"{scope}/a.py", f"{scope}/b.md"])
    page.get_by_label("Whole words").check()
    page.get_by_role("button", name="Search").click()
    expect(page.locator(".hit code")).to_have_text([f"{MARKUP} Needle"])
    expect(page.locator(".hit mark")).to_have_text("Needle")
    expect(page.locator(".hit .who")).to_have_text("writer")
    page.locator(".hit").click()
    expect(page.locator(".line.chosen code")).to_contain_text("Needle")
    page.goto("#/search?text=a(&regex=on")
    expect(page.get_by_role("alert").last).to_contain_text("unclosed group")


def test_history_is_filtered_by_label_and_time_and_suggests_authors(page, cluster, scope):
    for run in "ab":
        agent = ogv.connect(cluster.url, key=cluster.key("labeller"), labels={"run": run})
        agent.land(ogv.create(f"{scope}/{run}", ""), message=f"Run {run}")
    page.goto(f"#/history/{scope}")
    page.get_by_label("Author").fill("abell")
    expect(page.locator("#authors option")).to_have_count(1)
    expect(page.locator("#authors option")).to_have_attribute("value", "labeller")
    page.get_by_label("Author").fill("")
    page.get_by_label("Label").fill("run=a")
    page.keyboard.press("Enter")
    expect(page.locator(".op .subject")).to_have_text(["Run a"])
    page.get_by_label("Before").fill("2001-01-01T00:00")
    page.get_by_role("button", name="Filter").click()
    expect(page.locator(".bar")).to_contain_text("0 operations")


def test_a_narrow_screen_shows_code_and_the_drawer_takes_the_focus(page, copy, scope):
    copy("writer", agent=False).land({"f": b"a line of thirty-two characters.\n"})
    page.set_viewport_size({"width": 390, "height": 700})
    page.goto(f"#/files/{scope}/f")
    expect(page.locator(".line code")).to_be_in_viewport(ratio=1)
    page.locator(".credit").focus()
    page.keyboard.press("Enter")
    expect(page.locator("#drawer")).to_be_focused()
    page.keyboard.press("Escape")
    expect(page.locator(".credit")).to_be_focused()


def test_an_import_of_old_commits_leaves_new_edits_on_top(page, cluster, copy, scope, tmp_path):
    copy("writer", agent=False).land({"f": b"new\n"}, "Just now")
    expect(page.locator(".feed .subject").first).to_have_text("Just now")
    commit = "commit refs/heads/main\ncommitter Old <old@example.org> {0} +0000\ndata 4\nOld\nM 644 inline {1}\ndata 11\n{0}\n"
    history = "".join(commit.format(10**9 + number, f"{scope}-git/f") for number in range(200))
    subprocess.run(["git", "init", "-q", "-b", "main", tmp_path / "git"], check=True)
    subprocess.run(
        ["git", "-C", tmp_path / "git", "fast-import", "--quiet"], input=history.encode(), check=True
    )
    cluster.run("git", "import", tmp_path / "git")
    assert "Just now" in [op["message"] for op in cluster.json("log", "-n3", "--since=1h")["operations"]]
    expect(page.locator("a.stat", has_text="Operations").locator("strong")).to_have_text(
        f"{cluster.json('digest')['operations']:,}"
    )
    copy("later").land({"f": b"newer\n"}, "After it")
    expect(page.locator(".feed .subject").first).to_have_text("After it")
    expect(page.locator(".feed .subject", has_text="Just now")).to_have_count(1)


def test_asking_again_gives_what_is_new(page, copy, scope):
    writer = copy("writer", agent=False)
    writer.land({"a": b"needle\n"}, "First")
    page.goto("#/search")
    page.get_by_label("Text to find").fill("needle")
    page.get_by_label("Path").fill(f"./{scope}/")
    page.get_by_role("button", name="Search").click()
    expect(page.locator(".hit")).to_have_count(1)
    writer.land({"b": b"needle\n"}, "Second")
    page.get_by_role("button", name="Search").click()
    expect(page.locator(".hit")).to_have_count(2)

    page.goto("#/history")
    page.get_by_role("textbox", name="Path").fill(f"./{scope}")
    page.get_by_role("button", name="Filter").click()
    expect(page.locator(".op")).to_have_count(3)
    writer.land({"c": b"\n"}, "Third")
    page.get_by_role("button", name="Filter").click()
    expect(page.locator(".op .subject").first).to_have_text("Third")


def test_a_line_of_a_large_change_has_that_changes_message(page, cluster, tmp_path):
    (tmp_path / "much").mkdir()
    for number in range(8):  # Too much for one batch.
        (tmp_path / "much" / str(number)).write_text("x" * 700_000 + "\n")
    cluster.run("import", tmp_path, "-m", "Add much")
    page.goto("#/files/much/0")
    page.locator(".line .who").click()
    expect(page.locator("#drawer .message")).to_have_text("Add much")


def test_in_an_outage_nothing_old_is_shown_as_current(page, cluster, copy, scope):
    copy("writer", agent=False).land({"a": b"in a\n", "b": b"in b\n"})
    page.goto(f"#/files/{scope}/a")
    expect(page.locator(".line code")).to_have_text("in a")
    with cluster.frozen():
        page.goto(f"#/files/{scope}/b")
        expect(page).to_have_title(f"{scope}/b · ogv")
        assert not page.locator(".line").count()
    page.goto("#/activity")
    expect(page.locator(".live")).to_be_visible()
    with cluster.frozen():
        expect(page.locator("#health")).to_have_text("out of reach")
        assert not page.locator(".live").count()
    expect(page.locator(".live")).to_be_visible()


def test_a_tab_that_is_opened_in_an_outage_connects_after_it(browser, serving, cluster):
    with serving(cluster.key("decider", agent=False), "--timeout", "3") as link, browser.new_page() as tab:
        with cluster.frozen():
            tab.goto(link)
            expect(tab.locator("main")).to_contain_text("Not connected")
        expect(tab.locator("#me")).to_have_text("decider")


def test_nodes_are_not_blamed_when_the_pages_own_process_stops(browser, serving, cluster):
    with browser.new_page() as tab:
        with serving(cluster.key("decider", agent=False)) as link:
            tab.goto(link)
            tab.locator("#health").get_by_text("healthy").click()
        expect(tab.locator("#health")).to_have_text("not connected")
        expect(tab.locator(".nodes .tag")).to_have_text(["unknown"] * 3)


def test_a_name_in_the_wrong_case_is_offered_in_the_right_one(page, copy, scope):
    copy("Grace").land({"f": b"line\n"})
    page.goto(f"#/history/{scope}?author=GRACE")
    page.get_by_role("link", name="Grace", exact=True).click()
    expect(page.locator("form.bar")).to_contain_text("1 operation")


def test_a_search_whose_next_page_fails_stops_looking(page, copy, scope):
    copy("writer").land({f"f{n}": b"needle\n" * 100 for n in range(30)})
    page.goto(f"#/search/{scope}?text=needle")
    expect(page.get_by_role("status")).to_contain_text("so far")
    page.route("**/api/search", lambda route: route.abort())
    page.get_by_role("button", name="Show more").click()
    expect(page.locator(".hits .notice.bad")).to_be_visible()
    expect(page.get_by_role("status")).to_contain_text("so far")


def test_a_tab_that_waits_for_the_cluster_says_so(page):
    page.route("**/api/welcome", lambda route: None)
    page.reload()
    expect(page.locator("main")).to_have_text("Connecting…")
