# NEWS is a list. Bob's land is held, and he adds an entry just above its line in NEWS, which lands. Then he changes what is held, and lands again.
# The held land is a rewrite of NEWS alone, or a change to `code` with an entry. He leaves the later entry, or removes it.
# Right: once all is kept, the later entry is there once, or not at all if he has removed it.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir base; echo NEWS=all > base/.ogvrules
cases="rewrite-stays rewrite-goes change-stays change-goes"
for case in $cases; do mkdir base/$case; lines n 3 > base/$case/NEWS; echo old > base/$case/code; done
need ogv import base; people ada $cases
cd ada; sed -i s/n2/ada/ rewrite*/NEWS; sed -i s/old/ada/ change*/code; need ogv land -m Ada; got=
for case in $cases; do
    cd "$T/$case/$case"
    if [[ $case = rewrite* ]]; then sed -i s/n2/bob/ NEWS; else sed -i '2i first' NEWS; echo bob > code; fi
    need ogv land -m Held; said Held
    sed -i '2i entry' NEWS; need ogv land -m Entry; need grep -q entry <(tree $case/NEWS)
    sed -i s/bob/again/ NEWS code; [[ $case = *stays ]] || sed -i /entry/d NEWS
    show ogv land -m Again
    cd "$T"; for _ in 1 2 3; do id=$(first_conflict); [ -z "$id" ] || show ogv decide "$id" --all; done
    got+="$(tree $case/NEWS | tr ' ' '\n' | sort | paste -sd' '), "
done
expect "$got" "ada again entry n1 n3, ada again n1 n3, entry first n1 n2 n3, first n1 n2 n3, "
