"""Ada posts a rejection over HTTP, which is saved. No rule protects the files, so Bob reads it and merges all the same.
She sends the same signed operation again, as after a lost answer.
Wrong: she gets 409, "was merged a moment before that". Right: she gets the first answer, as the merge came after.
CONTROL=1 sends it again before the merge.
"""

from desk import *

ada, http = up(), Http()
bob = agent(ada, "bob")
bob.start_branch("b"), create(bob.on("b"), {"f": "f\n"})
act = {"review": {"state": bob.branch("b").state, "approves": False}}
body = {"operations": http.sign(http("drafts", {"message": "No", "act": act}, branch="b")[1])}
status, first = http("operations", body)
need(status == 200, first)
need(bob.latest() and bob.branch("b").reviews, "Bob sees no rejection")
CONTROL or bob.submit("b")
status, second = http("operations", body)
verdict(status == 200 and second["results"] == first["results"], status, second["results"])
