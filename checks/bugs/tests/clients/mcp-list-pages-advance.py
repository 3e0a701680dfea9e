# Input: 300 files under a directory whose name has a combining mark (a decomposed "é", or most Hindi and Thai names). An MCP agent lists them, going on as the last line says.
# Wrong: the last line is `[more: after="re\u{301}sume\u{301}/..."]`, in Rust's escapes, which are not JSON and are not decoded. Given back, it yields the first page again, for ever.
# Right: the pages cover all 300 files. CONTROL=1 uses a composed "é".
import re

from desk import *

folder = "r\u00e9sum\u00e9" if CONTROL else "re\u0301sume\u0301"
create(up(), {f"{folder}/{'n' * 30}{number:03}": "x\n" for number in range(300)})
mcp, seen, after = Mcp(), set(), {}
for pages in range(1, 21):
    *rows, last = mcp("list", recursive=True, **after).split("\n")
    seen.update(rows)
    if not (more := re.fullmatch(r'\[more: after="(.*)"\]', last)):
        break
    after = {"after": more[1]}
verdict(len(seen) == 300, len(seen), "of 300 files in", pages, "pages;", last)
