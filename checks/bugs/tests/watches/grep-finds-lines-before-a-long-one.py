"""With a large pattern, grep leaves out matches that come before a very long line.

Input: a file with "needle" in line 1 and 1 MiB in line 3, searched for `needle|[01]{1000}`.
Wrong: no match, and exit status 1. The file is named as skipped.
Right: line 1 is found. docs/search.md says that such a file is left unsearched "from that line on".
"""

from clusterlab import *

cluster = Cluster(*PATIENT, *ONE).as_default()
cluster.agent("ann").land(ogv.create("f.txt", "needle\nshort\n" + "x" * 2**20 + "\n"), message="base")
found = json.loads(execute("--json", "grep", "needle|[01]{1000}").stdout)
lines = [it["line"] for it in found["matches"]]
verdict(lines == [1], f"matches in lines {lines}, skipped {found['skipped']}")
