# One failure detector

## The problem

At e470320, 400 brokers on 100 machines collapsed in four runs of four, once with no fault. A broker that gave a peer up told every other broker, each of those told all its
clients, and the word shortened everybody's timeouts. Dials were given up after 0.6 s and repeated within 0.4 s. Clients' heartbeat relays made every broker ping every other.

## The collapse in the simulator

`NetworkCost` charges a machine's one core 0.1 ms for each packet sent or received, which is what small virtual machines were seen to pay, and 0.5 ms for each handshake, which is a guess.
The frames of one turn on one connection share a packet. `keel-lab scale` runs Tidewater's shape on such machines.
