# Ada raises two counters from 41 to 42. So do Bob and Cy, who have not seen that, and who also edit g elsewhere.
# Right: Bob's sync leaves both files, and his land is held. Cy's `sync --merge` counts each change once.
. "$(dirname "$0")/../helpers/team.sh"
up; people ada; cd ada; { echo n=41; lines l; } | tee f > g; need ogv land -m Start; cd ..; people bob cy
cd ada; for file in f g; do sed -i s/41/42/ $file; need ogv land -m Raise; done
cd ../bob; sed -i s/41/42/ f g; sed -i s/l8/bob/ g; show ogv sync; left=$(grep -c "equals a newer one" "$T/out")
show ogv land -m Raise; held=$(grep -c ^Held "$T/out")
cd ../cy; sed -i s/41/42/ f g; sed -i s/l5/cy/ g; need ogv sync --merge; need ogv land -m Once
expect "$left $held $(tree g)" "2 1 n=42 l1 l2 l3 l4 cy l6 l7 l8 l9"
