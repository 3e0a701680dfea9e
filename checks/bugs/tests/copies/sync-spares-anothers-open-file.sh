# Needs root: it acts as two users.
# Input: (run as root, to have two users.) A tracked file in Bob's copy belongs to another user, as after a container has rewritten it, and a program has it open for appending. Bob syncs a change to it. The program then writes.
# Without the fix: "Updated 1 file". The program writes to the replaced file, so its line is nowhere, and `status` says "No changes".
# Right: `sync` leaves the file, as it does one of Bob's own, or says that it could not tell. CONTROL=1: the file is Bob's.
. "$(dirname "$0")/../helpers/team.sh"
need test "$(id -u)" = 0
up; people ada bob
cd "$T/ada"; lines l > notes; need ogv land -m start; cd "$T/bob"; need ogv sync
cd "$T/ada"; sed -i s/l1/ADA/ notes; need ogv land -m ada
chmod 755 "$T"; mkdir "$T/bob-home"; chown -R 54321:54321 "$T/bob" "$T/bob.key" "$T/bob-home"
as_bob() { HOME=$T/bob-home OGV_HOME=$T/bob-home setpriv --reuid 54321 --regid 54321 --clear-groups "$OGV" "$@"; }
cd "$T/bob"; [ "$CONTROL" = 1 ] || chown 0:0 notes
need as_bob status
exec 7>>notes
show as_bob sync 7>&- || exit 2
echo WRITTEN >&7; exec 7>&-
show as_bob status
expect "$(grep -rh --exclude-dir=.ogv WRITTEN .)" WRITTEN
