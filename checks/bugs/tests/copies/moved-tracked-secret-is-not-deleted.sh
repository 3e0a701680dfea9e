# A tracked .env.development is edited, and its directory moved with a plain mv.
# Right: it is still in the tree. CONTROL=1 does not edit it.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada
cd "$T/ada"; mkdir app; lines a > app/a; lines K= > app/.env.development; need ogv land -m start app/a app/.env.development
mv app web; [ "$CONTROL" = 1 ] || echo X=1 >> web/.env.development
show ogv land -m move
expect "$(ogv ls | grep -c env.development)" 1
