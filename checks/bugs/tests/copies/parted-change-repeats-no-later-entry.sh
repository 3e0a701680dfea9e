# NEWS is a list, with or without its last newline. Bob's change removes its last line, edits `code`, and is held. He adds an entry in that line's place, which lands.
# He then parts the held change with `--each-file`, and what is left of it is kept.
# Without the fix: the land says that somebody has kept the change, and the entry is doubled. Right: it is there once.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir -p base/{ended,open}; echo NEWS=all > base/.ogvrules; lines n 3 > base/ended/NEWS; printf 'n1\nn2\nn3' > base/open/NEWS
echo old | tee base/{ended,open}/code > /dev/null; need ogv import base; people ada ended open
cd ada; sed -i s/n2/ada/ */NEWS; need ogv land -m Ada; got=
for case in ended open; do
    cd "$T/$case/$case"; lines n 2 > NEWS; echo bob > code; need ogv land -m Held; said Held
    echo entry >> NEWS; need ogv land -m Entry; said Landed
    show ogv land -m Parted --each-file; status=$?
    cd "$T"; show ogv decide "$(first_conflict)" --all
    got+="$status, $(tree $case/NEWS), $(tree $case/code); "
done
expect "$got" "0, n1 ada entry, bob; 0, n1 ada entry, bob; "
