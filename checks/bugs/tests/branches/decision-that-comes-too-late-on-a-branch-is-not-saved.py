"""Al and Bob clash on a branch, and Ada lists that. Al rewrites his line, and she decides. Al decides, and she does again.
Wrong: both of her calls raise an error. Right: "nothing is saved and `landed.saved` is false" (python.md), and a draft over HTTP
has no operation. With CONTROL=1 it all happens on main."""

from on_branch import *

main, http = up(), Http()
name, ada, al, conflict = clash(main)
wish = {"message": "Decide", "change": [{"at": main.latest(), "decide": {"conflict": conflict.id, "keep": "bob"}}]}


def decide():
    status, draft = http("drafts", wish, branch=name, after=ada.latest())
    try:
        landed = ada.decide(conflict, keep="bob")
    except ogv.Error as error:
        verdict(False, error)
    return status, draft.get("operations"), landed.saved, landed.op, len(landed.conflicts)


al.latest()
al.land(al.read("f").replace("AL", "AL2"), message="Rewrite")
got = [decide()]
al.decide(al.conflicts()[0], drop=True)
got.append(decide())
verdict(got == [(200, [], False, "", 1), (200, [], False, "", 0)] and "AL2" in tree(ada)["f"], got, tree(ada))
