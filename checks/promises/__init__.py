"""Records what clients of a harmed ogv cluster are told, and judges that record. See docs/promises.md."""
