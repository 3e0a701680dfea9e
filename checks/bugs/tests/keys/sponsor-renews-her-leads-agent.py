# Known issue: A sponsor cannot renew or widen an agent that her lead agent has granted, although the admin's refusal sends you to her. Have the lead do it, or make a new key. [broken promise]
# Input: Ada's lead agent has granted another agent. She grants that one's key again, with more paths and time.
# Wrong: she is refused, and so are the admin and the lead. Right: she may. CONTROL=1: she made the first grant too.
from lab import *

os.environ["OGV_URL"] = cluster_up("c", *ONE)[0]["url"]
new_key("ada"), new_key("lead", "--agent", "--can-grant", "--write", "docs", who="ada")
new_key("scribe", "--agent", "--write", "docs", "--expires", "1h", who="ada" if CONTROL else "lead")
key = cli("key", "show", who="scribe")["key"]
widen = lambda by: run(
    "key", "grant", key, "--name", "scribe", "--agent", "--write", "docs", "src", "--expires", "2h", who=by
)
answers = {by: widen(by) for by in (None, "lead", "ada")}
verdict(answers["ada"][0] == 0, *(f"\n{by or 'admin'}: {it}" for by, it in answers.items()))
