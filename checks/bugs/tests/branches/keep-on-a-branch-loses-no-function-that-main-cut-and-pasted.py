"""A branch adds a line. On main, A cuts a function, and in a second edit pastes it at that place with one line changed. The branch's side is
kept and submitted. Right: main has the function once, or the keep is refused.
CONTROL=1: A pastes it unchanged."""

from story import *

A, B = start("AB")
pay = "pay(){ check() debit() credit() audit() }"
files(f=f"1 {pay} 2 3 4 5 6 7 8 9 10 11")
admin().start_branch("work")
B.repo.latest()
work = B.repo.on("work")
work.land(work.read("f").write(lines(f"1 {pay} 2 3 4 5 6 7 8 9 10 b 11")), message="Edit")
A.put("f", "1 2 3 4 5 6 7 8 9 10 11")
A.put("f", f"1 2 3 4 5 6 7 8 9 10 {pay if CONTROL else pay.replace('audit()', 'audit(a)')} 11")
B.repo.latest()
[conflict] = work.conflicts()
try:
    left = work.decide(conflict, keep="B", message="Keep").left
except ogv.Error as error:
    verdict(error.code == "ambiguous", error)
B.repo.submit("work")
verdict(text("f").split().count("debit()") == 1, left)
