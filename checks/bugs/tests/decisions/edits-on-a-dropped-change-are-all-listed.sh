# Bob's change to f and g is held, and Ada's side is kept. Bob has not synced: he lands a further edit of f, then one of g. Both are held.
# Right: `ogv conflicts` shows both edits. CONTROL=1: his first change was two lands, one for each file.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada bob; cd ada; lines l > f; lines m > g; need ogv land -m Start; cd ../bob; need ogv sync
cd ../ada; sed -i 's/[lm]5/ada/' f ${CONTROL:+g}; need ogv land -m Ada; cd ../bob
sed -i s/l5/bob1/ f; [ -z "$CONTROL" ] || need ogv land -m First; sed -i s/m5/bob2/ g; need ogv land -m First; said Held
for id in $(conflicts); do (cd "$T"; need ogv decide "$id" --keep ada) || exit 2; done
sed -i s/bob1/later1/ f; show ogv land -m Second; said Held
sed -i s/bob2/later2/ g; show ogv land -m Third; said Held; cd ..
show ogv conflicts g; show ogv conflicts
expect "$(grep -o 'later[12]' "$T/out" | sort -u | paste -sd' ')" "later1 later2"
