# As import-after-a-decided-clash-repeats-nothing.sh, in a file whose last line has no newline. Right: each line is there once. CONTROL=1: it has one.
. "$(dirname "$0")/../helpers/team.sh"
up; mkdir git; need g init -b main; end=${CONTROL:+'\n'}; text='l1\nl2\nl3'
printf "$text$end" > git/f; commit; need ogv git import git; people ada
cd ada; printf "$text\nada$end" > f; need ogv land -m Entry; cd ..
for n in 1 2 3; do
  text="$text\ng$n"; printf "$text$end" > git/f; commit; need ogv git import git
  for id in $(conflicts); do need ogv decide $id --all; done; tree f
done
expect "$(ogv cat f | grep ^g | sort | paste -sd' ')" "g1 g2 g3"
