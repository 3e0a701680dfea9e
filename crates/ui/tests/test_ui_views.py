"""What the page shows."""

import os
import signal

from playwright.sync_api import expect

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
