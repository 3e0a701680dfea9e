# Ada's new file is exported. She moves it, and makes another at its path. A cluster that was restored from an older backup imports all that. Git merges the export, and edits the file.
# Right: the edit is in the file that was moved. With CONTROL=1 the first cluster is used.
. "$(dirname "$0")/../helpers/team.sh"
up; need ogv bundle export early
mkdir git; need g init -b main; echo hello > git/README; commit; need ogv git import git; people ada
cd ada; printf '%s\n' old a b limit=3 > config; need ogv land -m Add; cd ..; need ogv git export git
cd ada; need ogv mv config legacy; need ogv land -m Move; printf '%s\n' new a b limit=3 > config; need ogv land -m Another; cd ..
if [ "$CONTROL" != 1 ]; then
  need ogv bundle export late; need ogv cluster down c; mv c first
  need ogv cluster up "$T/c" --nodes 1 --regions 1 --restore early --json; export OGV_URL=$(grep -o 'https://[^"]*' "$T/out" | sed -n 1p)
  need ogv cluster upgrade c; need ogv bundle import late
fi
need g merge ogv; sed -i s/3/9/ git/config; commit; show ogv git import git
expect "$(tree legacy), $(tree config)" "old a b limit=9, new a b limit=3"
