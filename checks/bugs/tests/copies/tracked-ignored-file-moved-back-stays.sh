# Tracked files that a rule hides, or that look like secrets, go away with ogv mv and come back with mv. Right: nothing changes. CONTROL=1: back with ogv mv.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd ada; echo '*.log' > .gitignore; lines a > keep.log; lines E= > .env; need ogv land -m Start --ignored .gitignore keep.log .env
need ogv mv keep.log k.txt; need ogv mv .env env.txt
${CONTROL:+need ogv} mv k.txt keep.log; ${CONTROL:+need ogv} mv env.txt .env
show ogv status; show ogv land -m Nothing
expect "$(files)" ".env .gitignore keep.log"
