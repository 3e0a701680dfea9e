# Input: Bob's key may write only src. His edit, which deletes the line a1 and rewrites a5, is held. He rewords his line and lands again,
# but a stray file outside src makes the nodes refuse that. He removes the stray file, runs `sync --merge`, and keeps his side.
# Without the fix: the refused land has already withdrawn the held edit, so its conflict is closed, although "a refusal saves nothing". The
# copy still counts that edit as landed, so his deletion of a1 is silently gone: the sync brings a1 back.
# Right: a1 stays deleted.
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/src; lines a > base/src/a.txt; need ogv import base; people ada
need ogv key new bob.key --name bob --write src; need ogv clone "$OGV_URL" bob --key bob.key
cd "$T/ada"; sed -i s/a5/ADA/ src/a.txt; need ogv land -m Ada
cd "$T/bob"; sed -i '/a1/d; s/a5/BOB/' src/a.txt; need ogv land -m Bob; said '^Held'
sed -i s/BOB/BOB2/ src/a.txt; echo x > stray; ogv land -m Again && { echo 'could not set the scene'; exit 2; }
echo "open conflicts after the refusal: [$(first_conflict)]"
rm stray; need ogv sync --merge; sed -i '/^<<<<<<</d; /^|||||||/,/^>>>>>>>/d' src/a.txt; need ogv land -m Merged
expect "$(tree src/a.txt)" "a2 a3 a4 BOB2 a6 a7 a8 a9"
