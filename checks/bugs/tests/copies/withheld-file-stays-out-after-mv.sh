# Input: /app/settings.local is ignored. `ogv mv app shop` parts it from its rule, so it is withheld, and lands skip it. Then a plain `mv shop store`.
# Without the fix: the next land puts store/settings.local into history for good. The same happens to a `.yours` file.
# Right: it stays withheld "until you ignore it again, remove it, or name it in a land".
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir -p base/app; lines a > base/app/main.txt; echo /app/settings.local > base/.gitignore; need ogv import base; people ada
cd "$T/ada"; echo 'password = example' > app/settings.local
need ogv mv app shop; need ogv land -m 'Rename app'; said 'skipped: shop/settings.local'
mv shop store; need ogv land -m 'Rename again'; cat "$T/out"
expect "$(ogv ls | paste -sd' ')" ".gitignore store/main.txt"
