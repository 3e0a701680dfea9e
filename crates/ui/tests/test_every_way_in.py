"""A Python agent, an MCP client and a working copy contend for one line, and a person decides in the browser."""

import re

import mcp
import ogv
import pytest
from anyio.from_thread import start_blocking_portal
from playwright.sync_api import expect

BASE = "[retry]\nlimit = 3\npause = 10\n"


@pytest.fixture
def tool(cluster):
    """Calls a tool of one `ogv mcp`, by the official client. Playwright has this thread's event loop."""
    server = mcp.StdioServerParameters(command="ogv", args=["mcp"], env=cluster.env(cluster.key("by-mcp")))
    with start_blocking_portal() as portal, portal.wrap_async_context_manager(mcp.Client(server)) as client:

        def call(name, **arguments):
            result = portal.call(client.call_tool, name, arguments)
            assert not result.is_error, result.content
            return result.content[0].text

        yield call


def mcp_blame(text):
    """An operation and its author stand above each run of numbered lines."""
    lines = []
    for row in text.splitlines():
        if heading := re.match(r"[0-9a-f]{12} (\S+)", row):
            author = heading[1]
        elif numbered := re.match(r"\d+\t(.*)", row):
            lines.append((author, numbered[1]))
    return lines


def test_all_see_the_same_bytes_and_authors_after_a_decision_in_the_browser(page, cluster, copy, scope, tool):
    path = f"{scope}/retry.toml"
    copy("writer", agent=False).land({"retry.toml": BASE.encode()})

    # All three read the base before any of them writes.
    python = ogv.connect(cluster.url, key=cluster.key("by-python"))
    python.latest()
    seen = python.read(path)
    assert "limit = 3" in tool("read", path=path)
    working = copy("by-hand", agent=False)
    python.land(seen.replace("limit = 3", "limit = 5"), message="Five is enough")
    tool("edit", path=path, old="limit = 3", new="limit = 7", message="Seven is safer")
    [conflict] = working.land({"retry.toml": BASE.replace("3", "9").encode()}, "Nine, to be sure")[
        "conflicts"
    ]

    page.goto(f"#/files/{path}")
    page.get_by_role("link", name="1 open conflict").click()
    expect(page.locator(".bar .id")).to_have_text(conflict[:12])
    expect(page.locator(".contender .who")).to_have_text(["by-python", "by-mcp", "by-hand"])
    expect(page.locator(".contender .added code")).to_have_text(["limit = 5", "limit = 7", "limit = 9"])
    page.locator(".contender", has_text="by-mcp").get_by_role("button", name="Keep this").click()
    expect(page.get_by_role("status")).to_have_text(re.compile(r"^Decided in \w{12}\.$"))

    text = BASE.replace("3", "7")
    authors = ["writer", "by-mcp", "writer"]
    blame = list(zip(authors, text.splitlines(), strict=True))

    python.latest()
    assert python.read(path).text == text
    assert [(line.author, line.text.rstrip("\n")) for line in python.blame(path)] == blame
    assert mcp_blame(tool("blame", path=path)) == blame

    working.json("sync")
    assert (working.files / "retry.toml").read_bytes() == text.encode()
    assert [line["author"] for line in working.json("blame", path)["lines"]] == authors

    page.goto(f"#/files/{path}")
    expect(page.locator(".line code")).to_have_text(text.splitlines())
    expect(page.locator(".line .who")).to_have_text(authors)

    for node in cluster.nodes:
        assert cluster.run("cat", path, "--url", node["url"]) == text.encode()
        assert [
            line["author"] for line in cluster.json("blame", path, "--url", node["url"])["lines"]
        ] == authors
        assert cluster.json("conflicts", path, "--url", node["url"])["conflicts"] == []
