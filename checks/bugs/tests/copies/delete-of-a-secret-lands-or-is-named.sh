# Ada deletes the directory old, with its tracked .env, and lands that directory by name. She has a similar new/.env, which she never lands.
# Wrong: "Landed", with no remark, and then "No changes", but old/.env is still in the tree. Right: it is deleted, or the land names it. CONTROL=1: new/.env is unlike it.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd ada; mkdir old new; lines a > old/a; lines E= > old/.env; need ogv land -m Start old old/.env
if [ -z "$CONTROL" ]; then lines E= 10; else lines OTHER_NAME:; fi > new/.env
rm -r old; show ogv land -m Remove old; named=$(grep -c old/.env "$T/out"); show ogv status
expect "$([ "$named" = 0 ] && files | grep -q old/.env && echo "left in silence" || echo "deleted or named")" "deleted or named"
