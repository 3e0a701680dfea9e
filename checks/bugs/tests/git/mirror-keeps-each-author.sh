# Input: eight people land at the same time, ten times each. Each change adds a line to two files, which only that person edits. A mirror then gets the whole history with --follow.
# Without the fix: some changes have no commit. Their lines are in another person's commit, under that name and message, with no Co-authored-by or Ogv-Op for them.
# Right: each change has a commit with its own author, so `git blame` agrees with `ogv blame` here.
. "$(dirname "$0")/../helpers/team.sh"

all="p1 p2 p3 p4 p5 p6 p7 p8"; targets="a b"; [ -z "$CONTROL" ] || targets=a # The control's changes have one file each.
up; for p in $all; do mkdir -p base/$p; : > base/$p/a; : > base/$p/b; done; need ogv import base; people $all
for round in $(seq 10); do
  for p in $all; do (cd $p; for f in $targets; do echo "$p $round" >> $p/$f; done; ogv land -m "$p $round" >/dev/null 2>&1) & done; wait
done
for p in $all; do [ "$(ogv blame $p/a | awk '$4 == $6' | wc -l)" = 10 ] || { echo "could not set the scene: not all of $p landed"; exit 2; }; done
"$OGV" git export git --follow > follow.out 2>&1 & STARTED=$!
for _ in $(seq 300); do grep -q Wrote follow.out && break; sleep 0.1; done; need grep Wrote follow.out
for p in $all; do g blame --line-porcelain ogv -- $p/a | awk '/^author / { who = $2 } /^\t/ && $1 != who { print $1, $2, "is by", who }'; done > wrong
head -3 wrong; [ ! -s wrong ] || g log -1 --stat ogv -S"$(head -1 wrong | cut -d' ' -f1,2)"'$' --pickaxe-regex
expect "$(wc -l < wrong) of 80 changes have another author" "0 of 80 changes have another author"
