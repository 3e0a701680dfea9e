"""Deciding conflicts in the browser."""

import ogv
import pytest
from playwright.sync_api import expect


@pytest.fixture
def rivals(copy):
    """Three authors who have each seen only the base."""
    copy("writer", agent=False).land({"f": b"top\nmode=off\nend\n"})
    return [copy(name) for name in ("low", "high", "late")]


def open_conflict(page, scope):
    page.goto(f"#/conflicts?path={scope}")
    expect(page.locator(".contender").first).to_be_visible()


def keep(page, name):
    card = page.locator(".contender").filter(has=page.locator(".who").get_by_text(name, exact=True))
    card.get_by_role("button", name="Keep this").click()


def blame(cluster, path):
    return [(line["author"], line["text"].strip()) for line in cluster.json("blame", path)["lines"]]


def test_a_decision_covers_only_what_was_on_show(page, cluster, rivals, scope):
    low, high, late = rivals
    low.land({"f": b"top\nmode=low\nend\n"})
    high.land({"f": b"top\nmode=high\nend\n"})
    open_conflict(page, scope)
    expect(page.locator(".contender .added code")).to_have_text(["mode=low", "mode=high"])
    expect(page.locator(".contender .removed code")).to_have_text(["mode=off"] * 2)
    unseen = late.land({"f": b"top\nmode=max\nend\n"})["op"]

    page.get_by_label("Why").fill("High is safer")
    keep(page, "high")
    expect(page.get_by_role("status")).to_contain_text("had not seen are still open")
    assert blame(cluster, f"{scope}/f") == [("writer", "top"), ("high", "mode=high"), ("writer", "end")]
    [left] = cluster.json("conflicts", scope)["conflicts"]
    assert [each["op"] for each in left["contenders"] if not each["in_tree"]] == [unseen]
    decision = cluster.json("show", page.get_by_role("status").locator(".id").inner_text())
    assert (decision["author"], decision["message"]) == ("decider", "High is safer")


def test_a_conflict_that_another_has_closed_is_left_alone(page, cluster, rivals, scope):
    rivals[0].land({"f": b"top\nmode=low\nend\n"})
    [conflict] = rivals[1].land({"f": b"top\nmode=high\nend\n"})["conflicts"]
    open_conflict(page, scope)
    expect(page.locator(".contender")).to_have_count(2)
    cluster.run("decide", conflict, "--keep", "low")
    before = cluster.json("digest")["frontier"]
    keep(page, "high")
    expect(page.locator(".pane .notice")).to_contain_text("no longer open")
    assert cluster.json("digest")["frontier"] == before


def test_keep_all_keeps_every_block(page, cluster, rivals, scope):
    for rival, line in zip(rivals, (b"a\n", b"b\n", b"c\n"), strict=True):
        rival.land({"f": b"top\n" + line + b"mode=off\nend\n"})
    open_conflict(page, scope)
    page.get_by_role("button", name="Keep all").click()
    expect(page.locator(".outline")).to_have_text("No open conflicts")
    assert sorted(blame(cluster, f"{scope}/f")[1:-2]) == [("high", "b"), ("late", "c"), ("low", "a")]


def test_a_crowd_of_contenders_comes_in_pages(page, cluster, copy, scope):
    copy("writer", agent=False).land({"f": b"mode=off\n"})
    agent = ogv.connect(cluster.url, key=cluster.key("crowd"))
    agent.latest()
    base = agent.read(f"{scope}/f")
    for number in range(20):
        agent.land(base.replace("off", str(number)), message="Set the mode")
    open_conflict(page, scope)
    page.get_by_role("button", name="8 more contenders").click()
    expect(page.locator(".contender")).to_have_count(20)
    page.locator(".contender", has_text="mode=19").get_by_role("button", name="Keep this").click()
    expect(page.locator(".outline")).to_have_text("No open conflicts")
    assert cluster.run("cat", f"{scope}/f") == b"mode=19\n"


@pytest.mark.parametrize("name", ["f", "new"], ids=["deleted", "created_twice"])
def test_conflicts_over_a_whole_file(page, cluster, rivals, scope, name):
    rivals[0].land({name: None if name == "f" else b"first\n"})
    rivals[1].land({name: b"second\n"})
    open_conflict(page, scope)
    expect(page.locator(".contender", has_text="high").locator(".added code")).to_have_text("second")
    keep(page, "high")
    expect(page.locator(".outline")).to_have_text("No open conflicts")
    assert blame(cluster, f"{scope}/{name}") == [("high", "second")]


def test_an_unconfirmed_decision_is_shown_and_no_click_lands_another(
    browser, serving, cluster, rivals, scope
):
    rivals[0].land({"f": b"top\nmode=low\nend\n"})
    rivals[1].land({"f": b"top\nmode=high\nend\n"})
    with serving(cluster.key("decider", agent=False), "--timeout", "3") as link:
        page, other = tabs = [
            (context := browser.new_context(base_url=link.split("#")[0])).new_page(),
            context.new_page(),
        ]
        page.goto(link)
        expect(page.locator("#me")).to_have_text("decider")
        for tab in tabs:
            open_conflict(tab, scope)
        with cluster.frozen(but=1):
            while not page.locator(".pending").count():
                keep(page, "high")
                expect(page.locator(".pending, fieldset:enabled")).to_be_visible()
            page.reload()
            expect(page.locator(".pending")).to_contain_text("keep the edit of high")
            expect(page.get_by_role("button", name="Keep this").first).to_be_disabled()
            keep(other, "low")
            expect(other.locator(".pane .notice.bad")).to_contain_text("nothing was decided")
        cluster.wait_until_ready()
        page.get_by_role("button", name="Send it again").click()
        expect(page.get_by_role("status")).to_contain_text("Decided in")
        expect(page.get_by_text("in the tree", exact=True)).to_have_count(0)
        context.close()
    assert blame(cluster, f"{scope}/f")[1] == ("high", "mode=high")


def test_a_merge_is_written_in_the_page_over_a_rewrite_that_it_shows(page, cluster, copy, scope):
    copy("writer", agent=False).land({"f": b"top\r\nmode=off\r\nend\r\n"})
    low, high = copy("low"), copy("high")
    low.land({"f": b"top\r\nmode=low\r\nend\r\n"})
    [conflict] = high.land({"f": b"top\r\nmode=high\r\nend\r\n"})["conflicts"]
    copy("late").land({"f": b"top\r\nmode=eco\r\nend\r\n"})
    page.keyboard.press("/")
    page.keyboard.type(f"{conflict[:12]}\n")
    expect(page.locator(".rewrite :is(.who, code)")).to_have_text(["late", "mode=eco"])
    expect(page.locator(".contender .head .tag")).to_have_text(["since rewritten", "held"])
    page.get_by_role("button", name="Merge by hand").click()
    page.get_by_label("The merged file").fill("top\nmode=eco\nmode=high\nboth\nend\n")
    page.get_by_role("button", name="Record this merge").click()
    expect(page.get_by_role("status")).to_contain_text("Decided in")
    assert cluster.run("cat", f"{scope}/f") == b"top\r\nmode=eco\r\nmode=high\r\nboth\r\nend\r\n"
    assert [author for author, _ in blame(cluster, f"{scope}/f")] == [
        "writer",
        "late",
        "high",
        "decider",
        "writer",
    ]


def test_a_merge_starts_with_what_the_held_edit_does_elsewhere(page, cluster, copy, scope):
    copy("writer", agent=False).land({"f": b"top\n\n\nwidth = 80\n"})
    low, high = copy("low"), copy("high")
    low.land({"f": b"top\n\n\nwidth = 72\n"})
    high.land({"f": b"DEFAULT = 99\ntop\n\n\nwidth = DEFAULT\n"})
    open_conflict(page, scope)
    expect(page.locator(".contender .added code")).to_have_text(
        ["width = 72", "width = DEFAULT", "DEFAULT = 99"]
    )
    page.get_by_role("button", name="Merge by hand").click()
    expect(page.get_by_label("The merged file")).to_have_value("DEFAULT = 99\ntop\n\n\nwidth = 72\n")


def test_a_rewritten_side_does_not_offer_its_old_lines(page, cluster, copy, rivals, scope):
    rivals[0].land({"f": b"top\nmode=low\nend\n"})
    rivals[1].land({"f": b"top\nmode=high\nend\n"})
    copy("rewriter").land({"f": b"top\nmode=eco\nend\n"})
    open_conflict(page, scope)
    expect(page.locator(".contender button")).to_have_text(["Keep it as it is now", "Keep this"])
    page.get_by_role("button", name="Keep it as it is now").click()
    expect(page.locator(".outline")).to_have_text("No open conflicts")
    assert cluster.run("cat", f"{scope}/f") == b"top\nmode=eco\nend\n"


def test_a_decision_that_is_held_claims_no_effect(page, rivals, scope):
    """It takes a race to hold a decision, so the answer is altered on its way."""
    rivals[0].land({"f": b"top\nmode=low\nend\n"})
    rivals[1].land({"f": b"top\nmode=high\nend\n"})
    page.route("**/api/decide", lambda route: route.fulfill(json=route.fetch().json() | {"held": True}))
    open_conflict(page, scope)
    keep(page, "high")
    expect(page.get_by_role("status")).to_contain_text("is held in a conflict itself")
    expect(page.get_by_role("status")).not_to_contain_text("Decided")
    expect(page.locator(".loss")).to_have_count(0)


def test_keeping_a_side_in_the_tree_says_that_only_held_edits_go(page, copy, scope):
    copy("writer", agent=False).land({"f": b"a\nb\nc\n"})
    first, second, stale = copy("low"), copy("high"), copy("late")
    first.land({"f": b"A\nb\nc\n"})
    second.land({"f": b"a\nb\nC\n"})
    stale.land({"f": b"all\n"})
    open_conflict(page, scope)
    effects = ["and drop what is held", "and drop what is held", "in place of its rivals"]
    expect(page.locator(".contender .foot .dim")).to_have_text(effects)


def test_sides_that_differ_outside_utf_8_look_different(page, rivals, scope):
    rivals[0].land({"f": b"top\ncaf\xe9\nend\n"})
    rivals[1].land({"f": b"top\ncaf\xe8\nend\n"})
    open_conflict(page, scope)
    expect(page.locator(".contender .added code")).to_have_text(["caf‹0xE9›", "caf‹0xE8›"])


def test_a_wrong_address_is_not_called_decided(page, rivals):
    rivals[0].land({"f": b"top\nmode=low\nend\n"})
    [conflict] = rivals[1].land({"f": b"top\nmode=high\nend\n"})["conflicts"]
    page.goto(f"#/conflicts/{conflict}?at=no-such-tag")
    expect(page.locator(".pane")).to_contain_text("no-such-tag")
    page.goto(f"#/conflicts/{'0' * 20}")
    expect(page.locator(".pane")).to_contain_text("no open conflict's id starts with")


def test_a_reload_keeps_the_reason_and_then_names_the_decision(page, rivals, scope):
    rivals[0].land({"f": b"top\nmode=low\nend\n"}), rivals[1].land({"f": b"top\nmode=high\nend\n"})
    open_conflict(page, scope)
    page.get_by_label("Why").fill("High is safer")
    page.reload()
    expect(page.get_by_label("Why")).to_have_value("High is safer")
    waiting = []
    page.route("**/api/decide", lambda route: waiting.append(route))
    keep(page, "high")
    expect(page.locator(".sending")).to_be_visible()
    while not waiting:
        page.wait_for_timeout(10)
    waiting[0].continue_()
    decision = page.get_by_role("status").locator(".id").inner_text()
    page.reload()
    expect(page.locator(".pane .empty")).to_contain_text(f"You decided it in {decision}")


def test_a_wide_change_names_its_files_and_so_does_its_drop(page, copy, scope):
    copy("writer").land({"f": b"off\n", "gone": b"gone\n", "old": b"moved\n"})
    low, high = copy("low"), copy("high")
    low.land({"f": b"low\n"})
    high.land({"f": b"high\n", "gone": None, "old": None, "new": b"moved\n"})
    open_conflict(page, scope)
    expect(page.locator(".words")).to_contain_text(f"deleted {scope}/gone")
    expect(page.locator(".words")).to_contain_text(f"named {scope}/new (file), which was {scope}/old")
    page.get_by_role("button", name="Drop what is held").click()
    expect(page.locator(".loss", has_text="/gone")).to_contain_text("Dropped a held edit")


def test_a_long_list_of_what_is_dropped_says_that_there_is_more(page, copy, scope):
    copy("writer").land({f"f{n}": b"off\n" for n in range(15)})
    low, high = copy("low"), copy("high")
    low.land({"f0": b"low\n"}), high.land({f"f{n}": b"high\n" for n in range(15)})
    open_conflict(page, scope)
    page.get_by_role("button", name="Drop what is held").click()
    page.get_by_role("button", name="Show 3 more").click()
    expect(page.locator(".loss")).to_have_count(15)


def test_a_merge_keeps_crlf_that_only_the_held_side_has_left(page, cluster, copy, scope):
    copy("writer").land({"f": b"off\r\n"})
    low, high = copy("low"), copy("high")
    low.land({"f": b"low"}), high.land({"f": b"high\r\n"})
    open_conflict(page, scope)
    page.get_by_role("button", name="Merge by hand").click()
    page.get_by_label("The merged file").fill("low\nhigh\n")
    page.get_by_role("button", name="Record this merge").click()
    expect(page.get_by_role("status")).to_contain_text("Decided")
    low.json("sync")
    assert (low.files / "f").read_bytes() == b"low\r\nhigh\r\n"
