# Knows nothing of wattlease. Counts to $1; on SIGUSR1 or a file `stop` it saves and exits with $2.
count=0
[ -f saved/count ] && count=$(cat saved/count) && echo "resumed at $count"
sleep 0.2
trap 'told=1' USR1
while [ "$count" -lt "$1" ]; do
    if [ -n "$told" ] || [ -f stop ]; then
        mkdir -p saved && echo "$count" > saved/count
        exit "${2:-0}"
    fi
    count=$((count + 1))
    echo "step $count"
    sleep 0.02
done
echo "result $count"
touch done
