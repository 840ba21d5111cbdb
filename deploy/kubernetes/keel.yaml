# Brokers spread over zones. Push the image of ../docker/Dockerfile and name it below. Make the secret, here for the namespace "default":
#   keel certs '*.keel.default.svc,keel-http.default.svc,keel-grpc.default.svc,127.0.0.1'
#   keel token bootstrap bootstrap.token
#   kubectl create secret generic keel --from-file=certs/ca.pem --from-file=bootstrap.token \
#     --from-file=broker.pem=certs/broker-all.keel.default.svc.pem --from-file=broker-key.pem=certs/broker-all.keel.default.svc-key.pem
# Apply this file, and then, once:
#   kubectl exec keel-0 -- keel cluster init --wait 2m --token-file /etc/keel/bootstrap.token
# Kubernetes copies a node's zone label to its pods from version 1.35. Before that, make one StatefulSet
# for each zone, with a fixed KEEL_ZONE. Check the ZONE column of `keel cluster status`.
apiVersion: v1
kind: Service
metadata:
  name: keel
spec:
  clusterIP: None
  # Brokers must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: keel}
  ports:
    - {name: keel, port: 7400}
    # Give the Python and Node.js clients several pods' names, as keel-0.keel.default.svc:7500, so that they can leave one that has failed.
    - {name: grpc, port: 7500}
---
apiVersion: v1
kind: Service
metadata:
  name: keel-http
spec:
  selector: {app: keel}
  ports:
    - {name: http, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: keel-grpc
spec:
  selector: {app: keel}
  ports:
    - {name: grpc, port: 7500}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keel
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: keel}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keel
spec:
  serviceName: keel
  replicas: 3
  # No broker is ready until a majority is up.
  podManagementPolicy: Parallel
  # Time for a restarted broker to catch up before the next is stopped. It is no proof: see docs/operations.md.
  minReadySeconds: 60
  selector:
    matchLabels: {app: keel}
  template:
    metadata:
      labels: {app: keel}
    spec:
      # A broker takes up to 20 s to hand its work over.
      terminationGracePeriodSeconds: 30
      # The service's variables would begin with KEEL_, as a broker's flags do.
      enableServiceLinks: false
      # If each mount set the files' group again, each start would take them for a copy and wait for all brokers.
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: keel}
      containers:
        - name: broker
          image: keel
          env:
            - name: KEEL_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: KEEL_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: KEEL_ADVERTISE, value: "$(KEEL_ID).keel.$(NAMESPACE).svc:7400"}
            - name: KEEL_SEEDS
              value: "keel-0.keel.$(NAMESPACE).svc:7400,keel-1.keel.$(NAMESPACE).svc:7400,keel-2.keel.$(NAMESPACE).svc:7400"
            - {name: KEEL_TLS_CERT, value: /etc/keel/broker.pem}
            - {name: KEEL_TLS_KEY, value: /etc/keel/broker-key.pem}
            - {name: KEEL_TLS_CA, value: /etc/keel/ca.pem}
            - {name: KEEL_BOOTSTRAP_TOKEN_FILE, value: /etc/keel/bootstrap.token}
            # Longer than it takes to move a pod and its volume.
            - {name: KEEL_LOST_AFTER, value: 5m}
            - {name: KEEL_RUN_DIR, value: /run/keel}
            - {name: KEEL_LOG_FORMAT, value: json}
          ports:
            - {name: keel, containerPort: 7400}
            - {name: http, containerPort: 7401}
            - {name: grpc, containerPort: 7500}
          # No CPU limit: to its peers, a throttled broker looks paused.
          resources:
            requests: {cpu: "2", memory: 6Gi}
          # The HTTP port opens only once the journal has been recovered.
          startupProbe:
            httpGet: {path: /health/live, port: http, scheme: HTTPS}
            periodSeconds: 5
            failureThreshold: 120
          livenessProbe:
            httpGet: {path: /health/live, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health/ready, port: http, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/keel}
            - {name: run, mountPath: /run/keel}
            - {name: secrets, mountPath: /etc/keel, readOnly: true}
      volumes:
        # The continuity proof outlasts a container here. A pod that is deleted leaves it with a peer.
        - name: run
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
        - name: secrets
          secret: {secretName: keel, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
