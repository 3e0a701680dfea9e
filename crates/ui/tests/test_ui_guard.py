"""Only the browser that opened the link can read or act."""

import json
from http.client import HTTPConnection
from urllib.parse import urlsplit

from playwright.sync_api import expect

CALLS = [
    "welcome",
    "status",
    "digests",
    "list",
    "file",
    "lines",
    "activity",
    "history",
    "operation",
    "conflicts",
    "conflict",
    "decide",
]


def ask(link, path, body=None, method="POST", **headers):
    host = urlsplit(link).netloc
    usual = {"Host": host, "Origin": f"http://{host}", "Content-Type": "application/json"}
    connection = HTTPConnection(host)
    sent = {name: value for name, value in (usual | headers).items() if value}
    connection.request(method, path, json.dumps(body or {}) if method == "POST" else None, sent)
    response = connection.getresponse()
    return response.status, response.read(), response.headers


def enter(link):
    status, body, _ = ask(link, "/enter", {"ticket": link.split("=")[1]})
    assert status == 200
    return f"Bearer {json.loads(body)['session']}"


def test_every_call_needs_the_session(link):
    assert urlsplit(link).hostname == "127.0.0.1"
    for call in CALLS:
        for wrong in (None, "Bearer ", "Bearer undefined", f"Bearer {link.split('=')[1]}"):
            assert ask(link, f"/api/{call}", Authorization=wrong)[0] == 403
    assert ask(link, "/api/welcome", Authorization=enter(link))[0] == 200


def test_a_link_works_once(link):
    assert ask(link, "/enter", {"ticket": "0" * 32})[0] == 403
    enter(link)
    assert ask(link, "/enter", {"ticket": link.split("=")[1]})[0] == 403


def test_another_site_is_refused_even_with_the_session(link):
    session, other = enter(link), f"site.invalid:{urlsplit(link).port}"
    for headers in (
        {"Origin": None},
        {"Origin": "null"},
        {"Origin": f"http://{other}"},
        {"Origin": "http://127.0.0.1:1"},
        {"Origin": f"http://{other}", "Host": other},
    ):
        assert ask(link, "/api/welcome", Authorization=session, **headers)[0] == 403
    assert ask(link, "/", method="GET", Host=other)[0] == 403
    assert ask(link, "/api/welcome", method="GET", Authorization=session)[0] == 405
    status, _, headers = ask(link, "/api/decide", method="OPTIONS", Origin=f"http://{other}")
    assert (status, headers["Access-Control-Allow-Origin"]) == (403, None)
    policy = ask(link, "/", method="GET")[2]["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "frame-ancestors 'none'" in policy and "unsafe" not in policy


def test_bad_input_gets_a_message(link):
    session = enter(link)
    status, body, _ = ask(link, "/api/activity", {"since": "x"}, Authorization=session)
    assert (status, json.loads(body)["code"]) == (400, "malformed")
    assert ask(link, "/api/decide", Authorization=session)[0] == 422


def test_a_used_link_is_good_only_in_its_browser(browser, page, link):
    assert "ticket" not in page.url
    page.goto(link)
    expect(page.locator(".activity")).to_be_visible()
    stranger = browser.new_page()
    stranger.goto(link)
    expect(stranger.locator("main")).to_contain_text("has not been let in")
    stranger.close()
