#!/usr/bin/env python3
"""Times `ogv ui` in Chromium, on the repository at OGV_URL, whose tree `ogv bench` made.

A view's time runs from the change of address to the frame that shows its content, and a call's from the
browser's request to the end of the answer. Run `ogv bench` beside it for the figures under load.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import time
from collections import defaultdict

from playwright.sync_api import Page, sync_playwright

ROUNDS = 9
WATCH_SECONDS = 15
OPEN = """async ([address, selector]) => {
    const old = new Set(document.querySelectorAll(selector)), began = performance.now();
    location.hash = address;
    do await new Promise(requestAnimationFrame);
    while (![...document.querySelectorAll(selector)].some((element) => !old.has(element)));
    await new Promise((painted) => setTimeout(painted));
    return performance.now() - began;
}"""
CALLS = """() => performance.getEntriesByType("resource")
    .map((call) => [call.name.split("/").at(-1), call.duration, call.decodedBodySize])"""


def report(name: str, times: list[float], note: str = "") -> None:
    print(
        f"{name:24} median {statistics.median(times):6.0f} ms, longest {max(times):6.0f} ms {note}",
        flush=True,
    )


def time_views(page: Page, hot: str) -> None:
    times = defaultdict(list)
    for turn in range(ROUNDS):
        views = {
            "directory": ("#/files/bench", ".listing .entry"),
            "file": (f"#/files/bench/p0000/m{turn:02}/f{25 * turn}.rs", ".line code"),
            "hot file": (f"#/files/{hot}", ".line code"),
            "history": ("#/history", ".history .op"),
            "conflicts": ("#/conflicts", ".contender, .pane .empty, .pane .notice"),
            "activity": ("#/activity", ".feed .op"),
        }
        for name, view in views.items():
            times[name].append(page.evaluate(OPEN, view))
            if name == "history":
                address = page.locator(".op .subject").first.get_attribute("href")
                times["operation"].append(page.evaluate(OPEN, (address, "#drawer dl")))
    for name, taken in times.items():
        report(name, taken)


def watch_activity(page: Page) -> None:
    tools = page.context.new_cdp_session(page)
    tools.send("Performance.enable", {"timeDomain": "threadTicks"})

    def busy() -> float:
        metrics = tools.send("Performance.getMetrics")["metrics"]
        return next(float(each["value"]) for each in metrics if each["name"] == "TaskDuration")

    page.evaluate("performance.clearResourceTimings()")
    before, rates = busy(), []
    for _ in range(WATCH_SECONDS):
        page.wait_for_timeout(1000)
        rates.append(int(page.locator(".stat strong").first.inner_text().replace(",", "")))
    share = (busy() - before) / WATCH_SECONDS
    print(f"watching {statistics.mean(rates):.0f} operations a second takes {share:.1%} of the page's thread")
    calls = page.evaluate(CALLS)
    for name in sorted({call[0] for call in calls}):
        own = [call for call in calls if call[0] == name]
        report(f"call {name}", [call[1] for call in own], f"up to {max(call[2] for call in own)} bytes")


def time_digests(page: Page) -> None:
    page.evaluate(OPEN, ("#/cluster", ".nodes table"))
    for name in ("first digests", "next digests"):
        began = time.monotonic()
        page.get_by_role("button", name="Compare the regions").click()
        page.locator(".digests .notice.good").wait_for(timeout=0)
        report(name, [1000 * (time.monotonic() - began)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hot", default="bench-hot/registry.rs", help="the hot file's path")
    parser.add_argument("--digests", action="store_true", help="time the regions' digests too")
    args = parser.parse_args()
    with subprocess.Popen(["ogv", "ui", "--json"], stdout=subprocess.PIPE) as ui, sync_playwright() as tools:
        try:
            assert ui.stdout
            link = json.loads(ui.stdout.readline())["url"]
            program = os.environ.get("CHROMIUM") or shutil.which("chromium")
            page = tools.chromium.launch(
                executable_path=program, args=["--disable-gpu", "--disable-quic"]
            ).new_page()
            page.goto(link)
            page.locator(".feed .op").first.wait_for()
            report("first load", [page.evaluate("performance.now()")])
            time_views(page, args.hot)
            watch_activity(page)
            if args.digests:
                time_digests(page)
        finally:
            ui.terminate()


if __name__ == "__main__":
    main()
