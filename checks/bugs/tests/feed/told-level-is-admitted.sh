# Known issue: Just after `cluster upgrade`, a node can refuse the new level with a final error. Send the change again. [broken promise, race]
# In the simulator, a client is told of a level, and a node that has not heard of it refuses the client's operation for good.
# Right: the operation is saved, or the error can be retried.
. "$(dirname "$0")/../helpers/seeds.sh"

replay 9303099
