"""Ada drafts a close and a rejection over HTTP. Bob's merge lands before she posts them.
Wrong: each gets the status 200, though main has the work. Right: each fails, and names the merge."""

from desk import *

ada, http = up(), Http()
bob = agent(ada, "bob")
bob.start_branch("b"), create(bob.on("b"), {"f": "f\n"})
acts = {"close": {}}, {"review": {"state": bob.branch("b").state, "approves": False}}
drafts = [http("drafts", {"message": "No", "act": act}, branch="b")[1] for act in acts]
need(all("operations" in it for it in drafts), drafts)
merge = bob.submit("b").op
answers = [http("operations", {"operations": http.sign(it)}, branch="b") for it in drafts]
verdict(all(status != 200 and merge[:8] in it["error"]["message"] for status, it in answers), answers)
