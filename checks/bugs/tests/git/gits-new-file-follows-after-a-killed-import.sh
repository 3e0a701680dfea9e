# Input: Ada moves `old` to `new` in ogv. Git adds `old/c`, and many commits follow. The import is killed once `old/c` is in, and is run again.
# Right: the file is at `new/c`, as after an import that is not killed (CONTROL=1). An import can be resumed (git.md).
. "$(dirname "$0")/../helpers/team.sh"
up; need git init -q -b main git
commit_on() { printf "commit refs/heads/main\ncommitter gil <gil@example.com> %s +0000\ndata 1\nc\n" $((1500000000 + $1)); }
put() { printf "M 100644 inline %s\ndata <<END\n%s\nEND\n" "$1" "$2"; }
{ commit_on 1; put old/a a; put old/b b; commit_on 2; put old/c c; for n in $(seq 3 14000); do commit_on "$n"; put n.txt "$n"; done; } > stream
need g fast-import --quiet < stream; need ogv git import git --rev main~13999; people ada
cd "$T/ada"; need ogv mv old new; need ogv land -m move; cd "$T"
if [ -z "$CONTROL" ]; then
  "$OGV" git import git > import.out 2>&1 & STARTED=$!
  for _ in $(seq 2000); do [ -z "$(tree old/c)" ] || break; sleep 0.02; done
  kill -KILL $STARTED; wait $STARTED 2>/dev/null; STARTED=""
  [ -n "$(tree old/c)" ] || { echo "could not kill the import in time"; exit 2; }
fi
import_again || exit 2
expect "$(files)" "n.txt new/a new/b new/c"
