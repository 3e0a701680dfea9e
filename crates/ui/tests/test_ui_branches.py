"""Reviewing branches in the browser."""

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
