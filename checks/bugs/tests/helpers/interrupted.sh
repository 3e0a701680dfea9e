# Sourced after team.sh: an import is killed within a large merge, whose new feature.txt is in the tree already.
up; need git init -b main git
commit_on() { printf "commit refs/heads/%s\nmark :%s\ncommitter gil <gil@example.com> %s +0000\ndata 1\nc\n" "$1" "$2" $((1500000000 + $2)); }
put() { printf "M 100644 inline %s\ndata <<END\n%s\nEND\n" "$1" "$2"; }
{ commit_on main 1; put a.txt a; commit_on main 2; put m.txt m
  commit_on side 3; echo "from :1"; put feature.txt "$(lines f 5)"
  for n in $(seq 4 13999); do commit_on side "$n"; put n.txt "$n"; done # So long that it is saved in several batches.
  commit_on main 14000; echo "merge :13999"; put feature.txt "$(lines f 5)"; put n.txt 13999; } > stream
need g fast-import --quiet < stream; need ogv git import git --rev main~1; people ada
"$OGV" git import git > import.out 2>&1 & STARTED=$!
for _ in $(seq 1000); do [ -z "$(tree feature.txt)" ] || break; sleep 0.02; done
if [ -z "$CONTROL" ]; then kill -KILL $STARTED; else kill -STOP $STARTED; fi # The control only pauses it.
sleep 1; [ -n "$(tree feature.txt)" ] && [ "$(tree n.txt)" != 13999 ] || { echo "could not stop the import within the merge"; exit 2; }
resume() { [ -z "$CONTROL" ] || kill -CONT $STARTED; wait $STARTED 2>/dev/null; STARTED=""; cd "$T"; import_again; }
