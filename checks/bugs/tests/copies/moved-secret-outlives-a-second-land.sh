# A tracked .env is edited, and its directory moved with a plain mv. Right: it stays in the tree until it is named. CONTROL=1 leaves out the second land.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd ada; mkdir app; lines a > app/a; lines E= > app/.env; need ogv land -m Start app app/.env
mv app shop; echo X=1 >> shop/.env; show ogv land -m Move
[ -n "$CONTROL" ] || { echo more >> shop/a; show ogv land -m "Something else"; }
expect "$(ogv ls "$T/ada" | grep -c '\.env$') .env in the tree" "1 .env in the tree"
