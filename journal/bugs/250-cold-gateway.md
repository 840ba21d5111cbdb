# 250. A producer that failed over to a gateway that had served nobody waited over 2 s

**Showed:** on three real brokers, two of which had just restarted. When the third was paused, Python's producer waited 2.0 to 2.9 s. With gateways that had served, it waited 1.1 to 1.4 s. No answer was wrong.

**Found by:** the tester who ran the outside checks.

**Cause:** the gateway's client still had the leaders of the view that it fetched at its start. So it dialled the frozen broker, and waited 0.7 s to learn what its own broker had long known.
The first calls also loaded some 600 classes for gRPC, or 1,000 for Kafka. That took 0.3 to 0.5 s, of which the `Watchdog`'s race counts a part three times.

**Fix:** a gateway's client follows its broker's hints of leaders (`LocalLeaderHints`). A broker loads those classes before it starts (`GrpcWarmUp`, `KafkaListener.warmUp`). Python's producer then waited 1.3 to 1.5 s over ten such pauses, on three cores.

**Test:** `IdleGatewayTest`, `WarmGatewaysIT`.

**Cost:** a broker with `--grpc` and `--kafka` starts about a second later, and holds those classes even if no client comes. Its gateways' client looks at the view ten times a second.
