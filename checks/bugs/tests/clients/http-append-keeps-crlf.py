"""Input: a file with CRLF line endings and no final newline. An HTTP splice adds a line at its end, also without one.
Without the fix: the old last line is finished with a bare LF. Right: it gets the file's CRLF."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1")
repo = c.fill({"f": "a\r\nb\r\nc"})
ada = Http(c, "ada", "east-1")
change = {"path": "f", "at": ada("latest")["token"], "splices": [{"start": 3, "end": 3, "text": "d"}]}
made = ada("drafts", {"message": "append", "change": [change]})
ada("operations", {"operations": ada.signed(made["operations"]), "outcome": True})
verdict(tree(repo) == {"f": "a\r\nb\r\nc\r\nd"}, tree(repo))
