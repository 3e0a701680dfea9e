# In the simulator, a client is told of a level, and a node that has not heard of it refuses the client's operation for good.
# Right: the operation is saved, or the error can be retried.
. "$(dirname "$0")/../helpers/seeds.sh"

replay 9303099
