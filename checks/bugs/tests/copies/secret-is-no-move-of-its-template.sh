# Input: the tree has a template, example/.env. Bob has copied it to .env and filled in a password, and lands skip that as a secret. Later he deletes the example directory, and lands.
# Without the fix: his .env is taken for the template's new place, and lands with the password. The land prints only "Landed".
# Right: a secret is not landed unless it is named.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/example; lines a > base/a.txt; echo 'How to run it' > base/example/README
printf 'HOST=localhost\nPORT=5432\nUSER=shop\nNAME=shop\nPASSWORD=\n' > base/example/.env; need ogv import base --ignored; people bob
cd bob; sed 's/PASSWORD=/PASSWORD=made-up/' example/.env > .env; show ogv status; said 'looks like a secret'
if [ -z "$CONTROL" ]; then rm -r example; else rm example/README; fi
show ogv land -m 'Drop the example'
expect "[$(tree .env)]" "[]"
