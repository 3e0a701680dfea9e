"""The main job on the history of a real Git repository, while nodes fail."""
