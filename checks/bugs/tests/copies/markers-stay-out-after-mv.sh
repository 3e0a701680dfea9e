# Input: `sync --merge` writes markers into a short file. Bob moves it with a plain `mv`, and lands.
# Without the fix: "Landed", and the tree has conflict markers. They made the file less than half like its old self, so it counts as new.
# Right: `land` refuses that file until they are gone.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/conf; echo 'version = 1' > base/conf/version.toml; lines a > base/conf/a.txt; need ogv import base; people ada bob
cd "$T/ada"; echo 'version = 2' > conf/version.toml; need ogv land -m Ada
cd "$T/bob"; echo 'version = 3' > conf/version.toml; need ogv sync --merge; said markers
if [ -z "$CONTROL" ]; then mv conf config; else need ogv mv conf config; fi
show ogv land -m Bob
expect "$(tree config/version.toml | grep -c '<<<<<<<') with markers" "0 with markers"
