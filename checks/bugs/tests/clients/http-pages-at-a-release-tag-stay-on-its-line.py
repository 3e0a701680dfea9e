"""A program lists the files at a release line's tag over HTTP. As http.md says, it passes each page's `token` as the next `at`.
Wrong: from the second page on, it gets main's files. It misses the line's fix, and has a file that the release never had.
Right: "all pages show one cut", or a page is refused.
`CONTROL=1` passes the tag's name for every page."""

from desk import *

repo = up()
create(repo, {"a": "a\n", "b": "b\n", "c": "c\n"})
repo.tag("v1")
repo.start_branch("one", from_tag="v1")
repo.land(repo.read("c").delete(), ogv.create("unreleased", "u\n"), message="Go on")
repo.on("one").land(ogv.create("fix", "f\n"), message="Fix")
repo.on("one").tag("v1.1")

http, paths, at, cursor = Http(), [], "v1.1", None
while True:
    status, page = http("list", at=at, cursor=cursor, limit=2)
    if status != 200:
        need(paths and status < 429, page)
        verdict(True, page)
    paths += [it["path"] for it in page["items"]]
    at, cursor = at if CONTROL else page["token"], page["next"]
    if not cursor:
        verdict(paths == ["a", "b", "c", "fix"], "v1.1 lists", paths)
