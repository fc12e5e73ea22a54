# Six memory servers, spread over the zones of the cluster.
apiVersion: v1
kind: ConfigMap
metadata:
  name: farleaf
data:
  FARLEAF_MEMORY: "farleaf-memory-0.farleaf-memory:7400,\
    farleaf-memory-1.farleaf-memory:7400,\
    farleaf-memory-2.farleaf-memory:7400,\
    farleaf-memory-3.farleaf-memory:7400,\
    farleaf-memory-4.farleaf-memory:7400,\
    farleaf-memory-5.farleaf-memory:7400"
---
apiVersion: v1
kind: Service
metadata:
  name: farleaf-memory
spec:
  clusterIP: None
  # A server becomes ready only after the pool has reached it.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: farleaf-memory
  ports:
    - { name: verbs, port: 7400 }
    - { name: metrics, port: 9401 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: farleaf-memory
spec:
  serviceName: farleaf-memory
  replicas: 6
  # No server is ready before all of them run.
  podManagementPolicy: Parallel
  # A rolling update would stop a server while others are down. docs/operations/deployment.md has the steps.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels:
      app.kubernetes.io/name: farleaf-memory
  template:
    metadata:
      labels:
        app.kubernetes.io/name: farleaf-memory
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: farleaf-memory
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: farleaf-memory
      containers:
        - name: memory
          image: farleaf
          args:
            - memory
            - --listen=0.0.0.0:7400
            - --metrics=0.0.0.0:9401
            - --capacity=56GiB
            - --zone=$(ZONE)
            - --data-dir=/var/lib/farleaf
            - --token-file=/etc/farleaf/token
          env:
            # Kubernetes 1.35 and later copy this label from the node to the pod.
            - name: ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          ports:
            - { name: verbs, containerPort: 7400 }
            - { name: metrics, containerPort: 9401 }
          # Readiness paces restarts. It fails while another server is down, so it is no liveness probe.
          readinessProbe:
            httpGet: { path: /ready, port: metrics }
            periodSeconds: 1
            failureThreshold: 1
          # There is no CPU limit, because a server that is throttled for 0.5 s can be evicted.
          resources:
            requests: { cpu: "4", memory: 58Gi }
            limits: { memory: 58Gi }
          volumeMounts:
            - { name: data, mountPath: /var/lib/farleaf }
            - { name: secrets, mountPath: /etc/farleaf, readOnly: true }
      volumes:
        - name: secrets
          secret:
            secretName: farleaf
            items: [{ key: token, path: token }]
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          # A damaged image is kept beside the new one.
          requests: { storage: 135Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: farleaf-memory
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: farleaf-memory
