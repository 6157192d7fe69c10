#!/bin/sh
# Runs one Open MPI program across a job's servers, with every process inside the job.
#
#     gang.sh FOLDER PER_SERVER PROGRAM [ARGUMENT...]
#
# mpirun would start its helpers through ssh, outside the job, where no pause or stop reaches them.
# Here it leaves each helper's command in FOLDER, and that server's own rank runs it.
# FOLDER must be on shared storage, and writable by the job's account alone.
set -eu

if [ "$1" = --hand-over ]; then # mpirun calls this in place of ssh.
    server=$2
    shift 2
    printf '%s\n' "$*" >"$GANG_FOLDER/$server.draft"
    exec mv "$GANG_FOLDER/$server.draft" "$GANG_FOLDER/$server"
fi

export GANG_FOLDER="$1/$WATTLEASE_TOKEN"
per_server=$2
shift 2
mkdir -p "$GANG_FOLDER"

if [ "$WATTLEASE_RANK" != 0 ]; then
    order=$GANG_FOLDER/gang-rank-$WATTLEASE_RANK
    until [ -f "$order" ]; do sleep 0.2; done
    helper=$(cat "$order")
    rm "$order"
    trap : USR1 USR2 # An order's signal reaches this server's processes through mpirun.
    sh -c "$helper"
    exit
fi

hosts=localhost:$per_server
for rank in $(seq 1 $((WATTLEASE_SIZE - 1))); do hosts=$hosts,gang-rank-$rank:$per_server; done
exec mpirun --host "$hosts" --leave-session-attached --mca plm_rsh_no_tree_spawn 1 \
    --mca plm_rsh_agent "$0 --hand-over" "$@"
