# Known issue: An ignored file that a plain `mv` gives an unrelated name, before any command has seen it, lands as a new file. Run `ogv status` first, or use `ogv mv`. [security]
# Input: `.gitignore` has `/config/local.yml`. Ada writes a password there, renames the file with a plain `mv`, edits another file and runs `ogv land`.
# Happens: the password lands, for good. With any ogv command between the write and the `mv`, the same file is withheld.
# Right: "Ignored files and secrets are not landed unless named", whatever ran in between. CONTROL=1 runs `ogv status` before the `mv`.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd "$T/ada"; mkdir config
echo /config/local.yml > .gitignore; echo 'port: 1' > config/app.yml; need ogv land -m start
echo 'password: hunter2' > config/local.yml; sleep 0.1
[ "$CONTROL" = 1 ] && need ogv status
mv config/local.yml config/previous.yml; echo 'port: 2' > config/app.yml
show ogv land -m port
expect "$(files)" ".gitignore config/app.yml"
