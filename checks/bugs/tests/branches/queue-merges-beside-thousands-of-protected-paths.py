"""Steps: 42 rules each protect 100 projects, and ask for the test `unit`. An approved branch adds a file to one project.
`ogv queue --as unit --once` is run, with a test that passes.
Wrong: the queue's merge names the paths of every rule that asks for its test, also those that no branch of the batch touches.
That is over the 4,096 of a claim, so it merges no branch at all: "the operation has 4200 directories moved or paths read".
Right: the branch is merged, or else the rule that would make that impossible is refused.
CONTROL=1 makes 40 rules."""

# Known issue: The queue merges nothing once the rules that require its test cover more than 4,096 paths in total. [broken promise]

from wires import *

repo = up()
for team in range(40 if CONTROL else 42):
    status, answer = run("protect", *(f"team{team}/project{n}" for n in range(100)), "--test", "unit")
    if status:
        verdict(True, f"rule {team} is refused: {answer}") if team else unset(answer)
ada = ogv.connect(key=new_key("ada"))
ada.start_branch("fix")
ada.on("fix").land(ogv.create("team0/project0/NEWS", "hello\n"), message="Add")
repo.approve("fix")
status, answer = run("queue", "--as", "unit", "--once", "--", "true")
repo.latest()
verdict(repo.branch("fix").status == "merged", f"the queue exits with {status}: {answer}")
