# The scripts share their plumbing

Area: Checks

Each tester brought a module of helpers, so there were a dozen ways to run `ogv` or to start a cluster. All now build on `helpers/lab.py`, and no script's verdict has changed.
What is left in the other modules is the words for one kind of scene. Scripts that differ only in their last lines still repeat a few lines of their scene, so that each can be read alone.

Two sources of chance went with it. Ports were taken from the system, closed and used later, or drawn at random: each script now counts through a block of its own. A kill slept, and now waits for the node's end.
