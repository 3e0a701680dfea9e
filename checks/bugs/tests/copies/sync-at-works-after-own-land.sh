# Input: Bob lands a new file, edits it further, and runs `ogv sync --at` a tag from before that land. The land had changed another file too.
# Without the fix: "error: there is no operation …", with the id of his own land.
# Right: the sync leaves the edited file and says so, as for any file that is gone at that cut.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; lines a > base/a.txt; need ogv import base; need ogv tag start; people bob
cd "$T/bob"; echo one > new.txt; echo more >> a.txt; need ogv land -m Bob; echo two >> new.txt
ogv sync --at start; expect "exit status $?" "exit status 0"
