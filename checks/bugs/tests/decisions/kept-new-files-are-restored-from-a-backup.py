"""Input: B's change has three new files, one empty and one at a taken path. It is dropped, held again, and kept over HTTP.
Right: it is listed as B's, the log has the keep as C's decision, and a backup replays to the same digests.
"""

from story import *

A, B, C = start("ABC")
new = {"taken": "b", "new": "x y", "empty": ""}
late = B.repo.sign(*(ogv.create(path, lines(words)) for path, words in new.items()), message="Add")
A.land(ogv.create("taken", "a\n"))
scene(B.repo.send(late).held)
C.undo(C.decide("--drop"))
authors = {it.author for it in only_conflict().contenders if not it.in_tree}
kept = C.post(C.draft_decision(keep="B"))
[logged] = [it for it in admin().log("new") if it.op == kept]
cli("bundle", "export", "backup")
replayed, live = cli("replay", "backup"), cli("digest")
same = all(replayed[name] == live[name] for name in ("tree", "attribution", "conflicts"))
is_kept = tree() == {"taken": "b@B", "new": "x@B y@B", "empty": ""} and not conflicts()
is_logged = (logged.author, logged.type) == ("C", "decision")
verdict(authors == {"B"} and is_kept and is_logged and same, authors, logged, replayed, live)
