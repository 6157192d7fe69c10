// Nodes on etcd, each with a lease and a watch, over etcd's own gRPC API. bench/etcd.py drives it.
//
// It prints "ready", then answers each line of its input with one line:
//
//	order     puts the key that every node watches; seconds until the last node has it
//	write N   seconds until a write succeeds, asking every member but N, again and again
//	counts    renewals answered, leases lost, reads answered
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/etcdserver/etcdserverpb"
	"google.golang.org/grpc"
)

const (
	leaseSeconds = 5
	renewEvery   = time.Second
	retryEvery   = 20 * time.Millisecond
	patience     = 30 * time.Second
)

var (
	endpoints     = flag.String("members", "", "client addresses, the leader first")
	nodes         = flag.Int("nodes", 12000, "")
	perConnection = flag.Int("per-connection", 1, "nodes that share a connection and its two streams")
	spread        = flag.Bool("spread", false, "over all members; otherwise all use the leader")
	readsPerS     = flag.Int("reads-per-s", 0, "linearizable, over all members")

	orderKey              = []byte("order")
	forever               = context.Background()
	members               []string
	renewals, lost, reads atomic.Int64
	deliveries            sync.Map // from an order's value to its *sync.WaitGroup
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func dial(member int) *grpc.ClientConn {
	return must(grpc.Dial(members[member%len(members)], grpc.WithInsecure()))
}

// serve keeps one connection's nodes going, and moves to the next member when it breaks.
func serve(member int, leases []int64, phase time.Duration, watching func()) {
	for ; ; member++ {
		connection := dial(member)
		go renew(connection, leases, phase)
		watch(connection, len(leases), watching)
		connection.Close()
		watching = func() {}
		time.Sleep(retryEvery)
	}
}

func renew(connection *grpc.ClientConn, leases []int64, phase time.Duration) {
	stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(forever)
	if err != nil {
		return
	}
	go func() {
		gone := map[int64]bool{}
		for answer, err := stream.Recv(); err == nil; answer, err = stream.Recv() {
			if answer.TTL > 0 {
				renewals.Add(1)
			} else if !gone[answer.ID] {
				gone[answer.ID] = true
				lost.Add(1)
			}
		}
	}()
	time.Sleep(phase)
	// One burst for a connection's leases, as etcd's own client sends them.
	for due := time.Now(); ; time.Sleep(time.Until(due)) {
		for _, lease := range leases {
			if stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) != nil {
				return
			}
		}
		due = due.Add(renewEvery)
	}
}

func watch(connection *grpc.ClientConn, count int, watching func()) {
	stream, err := pb.NewWatchClient(connection).Watch(forever)
	if err != nil {
		return
	}
	go func() {
		create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: orderKey}}
		for n := 0; n < count; n++ {
			stream.Send(&pb.WatchRequest{RequestUnion: create})
		}
	}()
	for answer, err := stream.Recv(); err == nil; answer, err = stream.Recv() {
		if answer.Created {
			watching()
		}
		for _, event := range answer.Events {
			waiting, _ := deliveries.Load(string(event.Kv.Value))
			waiting.(*sync.WaitGroup).Done()
		}
	}
}

func join(leader *grpc.ClientConn) {
	var watching sync.WaitGroup
	watching.Add(*nodes)
	grants := make(chan struct{}, 256)
	for first := 0; first < *nodes; first += *perConnection {
		leases := make([]int64, *perConnection)
		member, phase := 0, renewEvery*time.Duration(first)/time.Duration(*nodes)
		if *spread {
			member = first / *perConnection
		}
		var granted sync.WaitGroup
		granted.Add(len(leases))
		for n := range leases {
			grants <- struct{}{}
			go func(n int) {
				request := &pb.LeaseGrantRequest{TTL: leaseSeconds}
				leases[n] = must(pb.NewLeaseClient(leader).LeaseGrant(forever, request)).ID
				<-grants
				granted.Done()
			}(n)
		}
		go func() {
			granted.Wait()
			serve(member, leases, phase, watching.Done)
		}()
	}
	watching.Wait()
}

func read(clients []pb.KVClient) {
	turn := 0
	for range time.Tick(time.Second / time.Duration(*readsPerS)) {
		turn++
		go func(client pb.KVClient) {
			brief, cancel := context.WithTimeout(forever, 3*time.Second)
			defer cancel()
			if _, err := client.Range(brief, &pb.RangeRequest{Key: orderKey}); err == nil {
				reads.Add(1)
			}
		}(clients[turn%len(clients)])
	}
}

func order(leader pb.KVClient, value string) {
	var waiting sync.WaitGroup
	waiting.Add(*nodes)
	deliveries.Store(value, &waiting)
	must(leader.Put(forever, &pb.PutRequest{Key: orderKey, Value: []byte(value)}))
	waiting.Wait()
}

// write does not wait for a try that went to a dead leader, which would take seconds to time out.
func write(clients []pb.KVClient, down int) {
	trying, succeed := context.WithCancel(forever)
	defer succeed()
	for {
		for member, client := range clients {
			if member != down {
				go func(client pb.KVClient) {
					if _, err := client.Put(trying, &pb.PutRequest{Key: []byte("event")}); err == nil {
						succeed()
					}
				}(client)
			}
		}
		select {
		case <-trying.Done():
			return
		case <-time.After(retryEvery):
		}
	}
}

func timed(name string, work func()) float64 {
	alarm := time.AfterFunc(patience, func() { log.Fatalf("%s took over %v", name, patience) })
	defer alarm.Stop()
	began := time.Now()
	work()
	return time.Since(began).Seconds()
}

func main() {
	flag.Parse()
	if *nodes%*perConnection != 0 {
		log.Fatal("-per-connection must divide -nodes")
	}
	members = strings.Split(*endpoints, ",")
	var clients []pb.KVClient
	for member := range members {
		clients = append(clients, pb.NewKVClient(dial(member)))
	}
	timed("joining", func() { join(dial(0)) })
	if *readsPerS > 0 {
		go read(clients)
	}
	fmt.Println("ready")
	for lines, number := bufio.NewScanner(os.Stdin), 0; lines.Scan(); number++ {
		switch words := strings.Fields(lines.Text()); words[0] {
		case "order":
			fmt.Println(timed("an order", func() { order(clients[0], strconv.Itoa(number)) }))
		case "write":
			fmt.Println(timed("a write", func() { write(clients, must(strconv.Atoi(words[1]))) }))
		case "counts":
			fmt.Println(renewals.Load(), lost.Load(), reads.Load())
		default:
			log.Fatalf("no such command: %s", words[0])
		}
	}
}
