import ogv

repo = ogv.connect(labels={"run": "42"})  # OGV_URL and OGV_KEY name the repository and the key
notes = repo.read("NOTES.md")
landed = repo.land(notes.append("- Retry five times.\n"), message="Note the new limit")
if landed.held:  # Someone else appended at the same moment, so keep both.
    for conflict in repo.conflicts(notes.path, mine=True):
        repo.decide(conflict, keep_all=True)
for line in repo.blame(notes.path):
    print(f"{line.author}: {line.text}", end="")
