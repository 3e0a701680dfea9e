# Known issue: An entry in an `.ogvrules` list is doubled if its change is kept between two attempts to land it. Delete one. [wrong answer, race]
# In the simulator, a change with a list entry is voided and kept, while its client makes the entry again.
# Right: no line is applied twice.
. "$(dirname "$0")/../helpers/seeds.sh"

replay 77003895 77005924
