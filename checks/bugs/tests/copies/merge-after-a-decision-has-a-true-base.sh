# With CONTROL=1, nobody decides the conflict.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; lines l 20 > base/f; need ogv import base; people ada bob
cd "$T/ada"; sed -i 's/^l2$/ADA/' f; need ogv land -m Ada
cd "$T/bob"; sed -i 's/^l2$/BOB/' f; need ogv land -m Bob; said '^Held'
need ogv sync --merge; sed -i '/^[<|=>]/d; /^l2$/d' f
cd "$T/ada"; [ "$CONTROL" = 1 ] || need ogv decide "$(first_conflict)" --all
need ogv sync; sed -i '/^l18$/d' f; need ogv land -m 'Remove a line that Bob never touches'
cd "$T/bob"; need ogv sync --merge --tool "cp \"\$BASE\" '$T/shown'; "'git merge-file -p --union "$OURS" "$BASE" "$THEIRS" >"$MERGED"'
[ ! -e "$T/shown" ] || echo "BASE was: $(paste -sd' ' "$T/shown")"
need ogv land -m Merged; tree f
expect "$(ogv cat f | grep -c '^l18$') of the removed line" "0 of the removed line"
