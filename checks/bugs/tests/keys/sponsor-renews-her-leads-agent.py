# Input: Ada's lead agent has granted another agent. She grants that one's key again, with more paths and time.
# Wrong: she is refused, and so are the admin and the lead. Right: she may, and it is still the lead's:
# the lead cannot approve its work, and it stops for good with the lead, as does a key that it has granted since. CONTROL=1: she made the first grant too.
from lab import *

os.environ["OGV_URL"] = cluster_up("c", *ONE)[0]["url"]
new_key("ada"), new_key("lead", "--agent", "--can-grant", "--write", "docs", who="ada")
new_key("scribe", "--agent", "--write", "docs", "--expires", "1h", who="ada" if CONTROL else "lead")
key = cli("key", "show", who="scribe")["key"]
widen = lambda by: run(
    "key", "grant", key, "--name", "scribe", "--agent", "--can-grant", "--write", "docs", "src", "--expires", "2h", who=by
)
answers = {by: widen(by) for by in (None, "lead", "ada")}
if answers["ada"][0] or CONTROL:
    verdict(not answers["ada"][0], *(f"\n{by or 'admin'}: {it}" for by, it in answers.items()))
new_key("helper", "--agent", who="scribe"), cli("protect", "docs")
scribe = ogv.connect(key=ROOT / "scribe.key")
scribe.land(ogv.create("src/a", "a\n"), message="Wider")
scribe.start_branch("b"), scribe.on("b").land(ogv.create("docs/a", "a\n"), message="Add")
cli("approve", "b", who="lead")
got = [run("submit", "b")]
cli("key", "revoke", "lead", who="ada")
got += [run("ls", who="scribe"), run("ls", who="helper"), widen("ada")]
codes = [said.get("error", {}).get("code") for _, said in got]
verdict(codes == ["forbidden", "revoked_key", "revoked_key", "invalid"], got)
