"""Reviewing branches in the browser."""

import time

import ogv
import pytest
from playwright.sync_api import expect


@pytest.fixture
def work(cluster, copy, scope):
    """An agent's client on a branch that is named as the test's directory, where it has changed a line."""
    copy("writer", agent=False).land({"f": b"top\nmode=off\nend\n"})
    repo = ogv.connect(cluster.url, key=cluster.key("tuner"))
    repo.start_branch(scope, message="Turn it <b>on</b>")
    work = repo.on(scope)
    work.land(work.read(f"{scope}/f").replace("off", "on"), message="On")
    return work


def press(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def test_a_branch_is_read_rejected_approved_and_submitted(page, cluster, work, scope):
    cluster.run("protect", scope, "--test", "unit")
    page.get_by_role("link", name="Branches", exact=True).click()
    expect(page.locator("tr", has_text=scope)).to_contain_text("Turn it <b>on</b>")
    page.get_by_role("link", name=scope).click()
    expect(page.locator(".changed .removed code")).to_have_text(["mode=off"])
    expect(page.locator(".changed .added code")).to_have_text(["mode=on"])
    expect(page.locator(".changed .who")).to_have_text(["tuner"])
    expect(page.locator(".need")).to_contain_text(["1 more approval", 'the test "unit"'])
    expect(page.get_by_role("button", name="Submit")).to_be_disabled()

    press(page, "Reject")
    expect(page.locator("main").get_by_role("alert")).to_contain_text("says why")
    page.get_by_label("Why").fill("Not yet")
    press(page, "Reject")
    expect(page.locator(".need").first).to_contain_text("decider has rejected it (Not yet)")

    admin = ogv.connect(cluster.url)
    admin.record_test(admin.branch(scope), "unit", passed=True)
    press(page, "Approve")
    expect(page.locator(".said .tag")).to_have_text(["rejected, outdated", "approved", "unit passed"])
    press(page, "Submit")
    expect(page.locator(".empty strong")).to_have_text("Merged")
    lines = cluster.json("blame", f"{scope}/f")["lines"]
    assert [line["author"] for line in lines] == ["writer", "tuner", "writer"]


@pytest.mark.parametrize("button", ["Approve", "Submit"])
def test_only_what_is_on_show_is_approved_or_submitted(page, work, scope, button):
    page.goto(f"#/branches/{scope}")
    expect(page.locator(".changed")).to_have_count(1)
    work.land(ogv.create(f"{scope}/sly", b"\0binary"), message="More")
    press(page, button)
    expect(page.locator("main").get_by_role("alert")).to_contain_text("has changed since you saw it")
    work.latest()
    assert (work.branch(scope).status, work.branch(scope).reviews) == ("open", [])
    press(page, "Look again")
    expect(page.locator(".changed").last).to_contain_text("A large or binary file of 7 bytes")


def test_an_unconfirmed_approval_says_so_and_a_rejection_replaces_it(browser, serving, cluster, work, scope):
    cluster.run("protect", scope)
    with serving(cluster.key("decider", agent=False), "--timeout", "3") as link:
        page = browser.new_page(base_url=link.split("#")[0])
        page.goto(link)
        expect(page.locator("#me")).to_have_text("decider")
        page.goto(f"#/branches/{scope}")
        alert, status = (page.locator("main").get_by_role(role) for role in ("alert", "status"))

        def review(button):
            with page.expect_response("**/api/review", timeout=120_000):
                press(page, button)
            expect(page.locator("fieldset:enabled")).to_be_visible()

        page.get_by_label("Why").fill("Fine")
        with cluster.stalled():
            review("Approve")
            expect(alert).to_contain_text("may still land")
            expect(status).to_have_count(0)
        expect(page.get_by_label("Why")).to_have_value("Fine")
        cluster.wait_until_ready()
        deadline = time.monotonic() + 120
        while not status.count():
            assert time.monotonic() < deadline, alert.all_text_contents()
            page.get_by_label("Why").fill("Not fine")
            review("Reject")
        page.close()
    work.latest()
    assert [it.approves for it in work.branch(scope).reviews if it.current] == [False]


def test_a_branchs_files_are_browsed_apart_from_mains(page, work, scope):
    page.goto(f"#/branches/{scope}")
    page.locator(".changed .path").click()
    expect(page.locator("#past")).to_contain_text(f"On the branch {scope}")
    expect(page.locator(".line code").nth(1)).to_have_text("mode=on")
    page.get_by_role("link", name="Back to main").click()
    expect(page.locator(".line code").nth(1)).to_have_text("mode=off")


def test_a_branchs_conflict_is_decided_on_the_branch(page, cluster, copy, work, scope):
    copy("low").land({"f": b"top\nmode=low\nend\n"})
    page.goto(f"#/branches/{scope}")
    expect(page.get_by_role("button", name="Approve")).to_be_disabled()
    page.locator(".changed").get_by_role("link", name="conflict", exact=True).click()
    page.locator(".contender", has_text="tuner").get_by_role("button", name="Keep this").click()
    expect(page.get_by_role("status")).to_contain_text("Decided in")
    page.locator("#past").get_by_role("link", name=scope).click()
    expect(page.locator(".changed .added code")).to_have_text(["mode=on"])
    expect(page.get_by_role("button", name="Submit")).to_be_enabled()
    assert cluster.run("cat", f"{scope}/f") == b"top\nmode=low\nend\n"


def open_a_conflict(page, copy, scope):
    low = copy("low")
    low.land({"f": b"top\nmode=low\nend\n"})
    page.goto(f"#/branches/{scope}")
    page.locator(".changed").get_by_role("link", name="conflict", exact=True).click()
    expect(page.locator(".authorship")).to_contain_text("makes you an author")
    return low


def test_mains_side_is_not_kept_once_it_has_been_rewritten(page, copy, work, scope):
    open_a_conflict(page, copy, scope).land({"f": b"top\nmode=other\nend\n"})
    page.locator(".contender", has_text="mode=low").get_by_role("button", name="Keep this").click()
    press(page, "Look again")
    expect(page.locator("main")).to_contain_text("mode=other")
    work.latest()
    assert len(work.conflicts(scope)) == 1


def test_the_reminder_of_a_merge_leads_to_its_branch(page, copy, work, scope):
    open_a_conflict(page, copy, scope)
    press(page, "Merge by hand")
    page.get_by_label("The merged file").fill("typed")
    page.goto("#/conflicts?path=elsewhere")
    page.locator("a.draft").click()
    expect(page.get_by_label("The merged file")).to_have_value("typed")


def test_a_remark_outlasts_a_look_at_a_file(page, work, scope):
    page.goto(f"#/branches/{scope}")
    page.get_by_label("Why").fill("Not yet")
    page.locator(".changed .path").click()
    expect(page.locator(".line code").nth(1)).to_have_text("mode=on")
    page.go_back()
    expect(page.get_by_label("Why")).to_have_value("Not yet")


def test_all_that_an_approval_covers_can_be_read_also_after_a_failure(page, work, scope):
    work.land(ogv.create(f"{scope}/long", "x" * 5000 + "sly\n" + "line\n" * 3000 + "last\n"), message="More")
    page.goto(f"#/branches/{scope}")
    expect(page.locator(".diff .notice")).to_contain_text("1 line cut short")
    failure = {"status": 503, "json": {"code": "unavailable", "message": "No node answers"}}
    page.route("**/api/branch", lambda route: route.fulfill(**failure), times=1)
    press(page, "Show all")
    expect(page.locator("main").get_by_role("alert")).to_contain_text("No node answers")
    press(page, "Show all")
    added = page.locator(".changed").last.locator(".added code")
    expect(added.last).to_have_text("last")
    expect(added.first).to_have_text("x" * 5000 + "sly")


def test_a_failed_test_shows_its_end_in_plain_text(page, cluster, work, scope):
    admin = ogv.connect(cluster.url)
    admin.record_test(admin.branch(scope), "unit", passed=False, message="ok\n" * 200 + "\x1b[31mBroken\x1b[0m")
    page.goto(f"#/branches/{scope}")
    expect(page.locator(".output pre")).to_have_text("ok\n" * 200 + "Broken")
    frame, text = (page.locator(it).bounding_box() for it in (".output", ".output pre"))
    assert text["y"] < frame["y"] and abs(text["y"] + text["height"] - frame["y"] - frame["height"]) < 2
