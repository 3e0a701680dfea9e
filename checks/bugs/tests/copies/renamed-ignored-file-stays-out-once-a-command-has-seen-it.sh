# Input: `.gitignore` has `/config/local.yml`. Twice, Ada writes that file and renames it with a plain `mv`. Only the first time does a command run in between.
# Right: the first is withheld. The second lands, as a disk records no former name, and the land names it as new.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd "$T/ada"; mkdir config
echo /config/local.yml > .gitignore; echo 'port: 1' > config/app.yml; need ogv land -m start
echo 'password: one' > config/local.yml; sleep 0.1; need ogv status
mv config/local.yml config/seen.yml; need ogv status
echo 'password: two' > config/local.yml; mv config/local.yml config/unseen.yml
said=$(ogv land -m port 2>&1 | grep 'new in')
expect "$(files); $said" ".gitignore config/app.yml config/unseen.yml; hint: new in the repository: config/unseen.yml"
