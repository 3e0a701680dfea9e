# Ada and Git each add a function with the body 'pass', and Git's is dropped. Git edits its body, and a bot merges by lines. Right: Ada's function is as she wrote it. CONTROL=1: her body differs.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; printf 'top\n\nend\n' > git/f; commit; need ogv git import git; people ada
body=pass; [ -z "$CONTROL" ] || body=other
cd ada; sed -i "s/^end/def ada():\n  $body\n\nend/" f; need ogv land -m Edit; cd ..
sed -i 's/^end/def gil():\n  pass\n\nend/' git/f; commit; need ogv git import git; need ogv decide $(conflicts) --drop
sed -i 's/pass/work/' git/f; commit; need ogv git import git; show ogv conflicts
show ogv resolve 'f=lines' --once; tree f
expect "$(ogv cat f | grep -A1 'def ada' | paste -sd' ')" "def ada():   $body"
