# Compute servers for Redis clients, behind the service `farleaf`.
apiVersion: v1
kind: Service
metadata:
  name: farleaf
spec:
  selector:
    app.kubernetes.io/name: farleaf-serve
  ports:
    - { name: resp, port: 6379 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: farleaf-serve
spec:
  replicas: 3
  selector:
    matchLabels:
      app.kubernetes.io/name: farleaf-serve
  template:
    metadata:
      labels:
        app.kubernetes.io/name: farleaf-serve
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
      # Only compute servers repair the pool, so some of them must survive the loss of any zone.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: farleaf-serve
      containers:
        - name: serve
          image: farleaf
          args:
            - serve
            - --listen=0.0.0.0:6379
            - --metrics=0.0.0.0:9400
            - --threads=4
            - --token-file=/etc/farleaf/token
            - --password-file=/etc/farleaf/password
          envFrom:
            - configMapRef: { name: farleaf }
          ports:
            - { name: resp, containerPort: 6379 }
            - { name: metrics, containerPort: 9400 }
          readinessProbe:
            httpGet: { path: /ready, port: metrics }
            periodSeconds: 1
          # The service still routes new connections to a pod for a moment after its deletion.
          lifecycle:
            preStop:
              sleep: { seconds: 5 }
          # The memory covers the cache, 256 MiB per thread and 11 KiB per connection.
          resources:
            requests: { cpu: "4", memory: 2Gi }
            limits: { memory: 2Gi }
          volumeMounts:
            - { name: secrets, mountPath: /etc/farleaf, readOnly: true }
      volumes:
        - name: secrets
          secret:
            secretName: farleaf
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: farleaf-serve
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: farleaf-serve
