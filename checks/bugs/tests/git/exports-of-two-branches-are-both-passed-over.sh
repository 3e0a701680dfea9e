#!/bin/bash
# Input: Ada's change is exported to the branch `release`, and then undone in ogv. Other work is exported to the branch `ogv`. Git merges both, and that is imported.
# Without the fix: the undone line is in ogv's tree again, with no clash or conflict.
# Right: "work that was undone in ogv meanwhile stays undone" (git.md).
. "$(dirname "$0")/../helpers/team.sh"

second=ogv; [ -z "$CONTROL" ] || second=release
up; mkdir git; need g init -b main; lines a > git/a; lines b > git/b; commit; need ogv git import git; people ada
cd ada; sed -i '2a bad line' a; need ogv land -m Bad; said Landed; op=$(awk '/^Landed/ { print $2 }' "$T/out")
need ogv git export ../git --branch release; need g merge release
need ogv undo $op; said Landed; need ogv sync
echo more >> b; need ogv land -m More; need ogv git export ../git --branch $second; need g merge $second; cd ..
show ogv git import git; said Imported; ogv blame a | grep bad
expect "$(ogv cat a | grep -c bad) undone lines" "0 undone lines"
