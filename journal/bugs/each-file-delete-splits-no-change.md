# A lone delete with `each_file` splits no change

Area: Whole changes

A tester of clusters deleted a file with `each_file` between the look and the `Publish` of someone's change to it and to another. Both landed, and half of that change was gone.

`each_file` gave up the claim, so the two never met. A change to one file goes alone in any case, so it now keeps its claim. It costs what a delete without `each_file` does, which was not measured again.

`checks/bugs/tests/whole/each-file-delete-splits-no-change.py` shows it. A delete among several files is still not claimed. That takes a claim for each file, and a change's one id cannot yet stand for several claims.

Three tests of decisions had used `each_file` to set up a move or a delete with no claim, and one then failed. They now ask the draft for that, as an import does, and assert the same.
