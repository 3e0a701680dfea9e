# Ada edits next/n. Bob, who has not synced, moves src to old and next to src, and lands each. Then he adds src/new.
# Wrong: it is held, as "its directory has been moved". Right: it lands, as he made those moves himself. CONTROL=1: Ada edits nothing.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir -p base/src base/next; lines a > base/src/a; lines n > base/next/n; need ogv import base; people ada bob
cd ada; [ -n "$CONTROL" ] || { echo ada >> next/n; need ogv land -m Edit; }
cd ../bob; need ogv mv src old; need ogv land -m Old; said Landed; need ogv mv next src; need ogv land -m Next; said Landed
lines x > src/new; show ogv land -m New
expect "$(files)" "old/a src/n src/new"
