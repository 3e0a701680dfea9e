"""`ogv ui` as a real process, and Chromium looking at it."""

import json
import os
import shutil
import subprocess
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=30_000)


@pytest.fixture
def serving(cluster):
    @contextmanager
    def serve(key, *options):
        """The opening link of a new `ogv ui`."""
        command, env = ["ogv", "ui", "--json", *options], cluster.env(key)
        with subprocess.Popen(command, env=env, cwd=cluster.directory, stdout=subprocess.PIPE) as ui:
            try:
                yield json.loads(ui.stdout.readline())["url"]
            finally:
                ui.terminate()

    return serve


@pytest.fixture
def link(cluster, serving):
    with serving(cluster.key("decider", agent=False)) as url:
        yield url


# Not for the session: while Playwright runs, its thread can run no other event loop.
@pytest.fixture(scope="module")
def browser():
    program = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert program, "these tests need Chromium: put `chromium` on PATH, or name it in CHROMIUM"
    flags = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program, args=flags)


@pytest.fixture
def page(browser, link):
    """A tab that has been let in. A script error, a breach of its policy or a foreign request fails the test."""
    tab = browser.new_page(base_url=link.split("#")[0], viewport={"width": 1280, "height": 800})
    faults = []
    tab.on("pageerror", lambda error: faults.append(error))
    tab.on("console", lambda message: "Policy" in message.text and faults.append(message.text))
    tab.on(
        "request", lambda request: request.url.startswith(link.split("#")[0]) or faults.append(request.url)
    )
    tab.goto(link)
    expect(tab.locator("#me")).to_have_text("decider")
    yield tab
    tab.close()
    assert not faults


class Copy:
    """A working copy of one directory, under one author's key."""

    def __init__(self, cluster, root, scope, name, agent):
        self.cluster, self.root, self.files = cluster, root, root / scope
        self.key = cluster.key(name, agent=agent)
        cluster.run("clone", cluster.url, root, "--only", scope, key=self.key)

    def json(self, *args):
        return self.cluster.json(*args, key=self.key, cwd=self.root)

    def land(self, files, message="Edit"):
        """Each name gets its bytes, or is deleted for None."""
        for name, content in files.items():
            file = self.files / name
            file.parent.mkdir(parents=True, exist_ok=True)
            file.unlink() if content is None else file.write_bytes(content)
        return self.json("land", "-m", message)


@pytest.fixture
def scope(request, cluster, tmp_path):
    """A directory of the tree that is this test's own."""
    name = request.node.name.replace("[", "-").replace("]", "")
    (tmp_path / "seed" / name).mkdir(parents=True)
    (tmp_path / "seed" / name / "seed").touch()
    cluster.run("import", tmp_path / "seed")
    return name


@pytest.fixture
def copy(cluster, tmp_path, scope):
    return lambda name, agent=True: Copy(cluster, tmp_path / name, scope, name, agent)
