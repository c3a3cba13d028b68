# Create the secrets, apply this file, and found the cluster once:
#   kinetra key generate cluster.key && kinetra key generate token.key
#   kubectl create secret generic kinetra-keys --from-file=cluster.key --from-file=token.key
#   kubectl create secret tls kinetra-tls --cert=tls.crt --key=tls.key
#   kubectl create secret generic kinetra-store --from-literal=url=jdbc:postgresql://HOST/DATABASE?user=...
#   kubectl apply -f kinetra.yaml
#   kubectl exec kinetra-0 -- /opt/kinetra/kinetra cluster init
apiVersion: v1
kind: Service
metadata:
  name: kinetra-seeds
spec:
  clusterIP: None
  # A node becomes ready only after it has joined, so the seed name must list unready pods too.
  publishNotReadyAddresses: true
  selector: {app: kinetra}
  ports:
    - {name: admin, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: kinetra-gateway
spec:
  type: LoadBalancer
  selector: {app: kinetra}
  ports:
    - {name: https, port: 443, targetPort: gateway}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kinetra
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: kinetra}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kinetra
spec:
  serviceName: kinetra-seeds
  replicas: 5
  # A node whose actors fail to start turns unready within this time, which halts a rollout.
  minReadySeconds: 30
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: kinetra}
  template:
    metadata:
      labels: {app: kinetra}
    spec:
      # Longer than the preStop hook plus node.drain_timeout.
      terminationGracePeriodSeconds: 55
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: kinetra}
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: kinetra}
      # The OOM killer ends all processes of a container, so the exit witness has its own (Kubernetes 1.29).
      initContainers:
        - name: exit-witness
          image: registry.example/game:1
          restartPolicy: Always
          command: [/opt/kinetra/exit-witness, /run/kinetra/witness]
          resources:
            requests: {cpu: 10m, memory: 16Mi}
            limits: {memory: 16Mi}
          volumeMounts:
            - {name: witness, mountPath: /run/kinetra}
      containers:
        - name: node
          image: registry.example/game:1
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: KINETRA_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # Empty, and so no zone, unless the cluster copies this label from the node to the pod.
            - name: KINETRA_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: KINETRA_BIND, value: "[$(POD_IP)]:7400"}
            - {name: KINETRA_SEEDS, value: "kinetra-seeds:7400"}
            - {name: KINETRA_KEY_FILE, value: /etc/kinetra/keys/cluster.key}
            - {name: KINETRA_DATA_DIRECTORY, value: /var/lib/kinetra/node}
            - {name: KINETRA_APP, value: /opt/game/game.jar}
            # All nodes must share one store, or an actor that moves loses its saved state.
            - name: KINETRA_STORE_URL
              valueFrom: {secretKeyRef: {name: kinetra-store, key: url}}
            - {name: KINETRA_MONITORING_BIND, value: "[$(POD_IP)]:7403"}
            - {name: KINETRA_GATEWAY_BIND, value: "0.0.0.0:7402"}
            - {name: KINETRA_GATEWAY_TOKEN_KEY_FILE, value: /etc/kinetra/keys/token.key}
            - {name: KINETRA_GATEWAY_TLS_CERTIFICATE_FILE, value: /etc/kinetra/tls/tls.crt}
            - {name: KINETRA_GATEWAY_TLS_KEY_FILE, value: /etc/kinetra/tls/tls.key}
            # Equal to the CPU request; `auto` would count every core of the machine.
            - {name: KINETRA_CONFIG_NODE_CORES, value: "4"}
            - name: JAVA_OPTS
              value: -XX:+UseG1GC -XX:+UseTransparentHugePages -Xms1g -Xmn256m -XX:MaxRAMPercentage=60 -Dkinetra.witness_fifo=/run/kinetra/witness
          ports:
            # A network policy must also admit UDP 7400 to 7407 between the pods: two ports a core.
            - {name: admin, containerPort: 7400}
            - {name: gateway, containerPort: 7402}
            - {name: monitoring, containerPort: 7403}
          # The load balancer stops sending new clients before SIGTERM starts the drain.
          lifecycle:
            preStop:
              exec: {command: [sleep, "10"]}
          # No CPU limit: throttling pauses the loops.
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          readinessProbe:
            httpGet: {path: /health/ready, port: monitoring}
            # Older controllers ignore minReadySeconds under Parallel, which a cluster needs to regain
            # its quorum. So a new pod is first probed when its actors have had that time to fail.
            initialDelaySeconds: 40
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /health/live, port: monitoring}
            initialDelaySeconds: 30
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            # Whole volumes, not subPath, so that rotated keys and certificates reach the node.
            - {name: keys, mountPath: /etc/kinetra/keys, readOnly: true}
            - {name: tls, mountPath: /etc/kinetra/tls, readOnly: true}
            - {name: data, mountPath: /var/lib/kinetra}
            - {name: shared-memory, mountPath: /dev/shm}
            - {name: witness, mountPath: /run/kinetra}
      volumes:
        - name: witness
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        # The cores exchange messages here: 16 MiB for each, and 16 more.
        - name: shared-memory
          emptyDir: {medium: Memory, sizeLimit: 80Mi}
        - name: keys
          secret: {secretName: kinetra-keys, defaultMode: 0440}
        - name: tls
          secret: {secretName: kinetra-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          # Each recording ring takes up to recording.max_size (1 GiB); the rest is slack.
          requests: {storage: 4Gi}
