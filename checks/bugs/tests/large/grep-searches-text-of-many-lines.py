# Input: `ogv git import` of a word list of 600,000 short lines (3.4 MiB, no NUL), and then `ogv grep` for a word in it.
# Wrong: grep finds nothing, exits with 1, and names no skipped file. The file became a blob of under 4 MiB, taken for binary.
# Right: the match is found, or the file is named under `skipped` (search.md). With 500,000 lines it is found.
from stress import *

up()
source = ROOT / "source"
source.mkdir()
(source / "words.txt").write_text(
    "".join(f"{n:x}\n" for n in range(500_000 if CONTROL else 600_000)) + "needle\n"
)
for step in (["init", "-b", "main"], ["add", "."], ["commit", "-m", "Words"]):
    subprocess.run(
        ["git", "-C", source, "-c", "user.name=x", "-c", "user.email=x@y", *step],
        check=True,
        capture_output=True,
    )
cli("git", "import", source)
assert run("cat", "words.txt").stdout.endswith("needle\n")
found = cli("grep", "needle", check=False)
verdict(
    bool(found["matches"] or found["skipped"]),
    f"{len(found['matches'])} matches, skipped: {found['skipped']}",
)
