# Ada deletes old/.env and names it in a land, with the directory new, where she has a similar .env that she never lands.
# Right: old/.env is deleted, or the land names it. CONTROL=1: new/.env is unlike it.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd ada; mkdir old new; lines a > old/a; lines E= > old/.env; need ogv land -m Start old old/.env
if [ -z "$CONTROL" ]; then lines E= 10; else lines OTHER_NAME:; fi > new/.env; echo x > new/x
rm old/.env; show ogv land -m Remove old/.env new; named=$(grep -c old/.env "$T/out"); show ogv status
expect "$([ "$named" = 0 ] && files | grep -q old/.env && echo "left in silence" || echo "deleted or named")" "deleted or named"
