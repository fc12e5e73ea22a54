# Creates the pool. Run it once, when all memory servers run.
#
# It has a directory of its own, so that applying the other manifests never replaces a lost pool with an empty one.
apiVersion: batch/v1
kind: Job
metadata:
  name: farleaf-init
spec:
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
      containers:
        - name: init
          image: farleaf
          args: [init, --token-file=/etc/farleaf/token]
          envFrom:
            - configMapRef: { name: farleaf }
          volumeMounts:
            - { name: secrets, mountPath: /etc/farleaf, readOnly: true }
      volumes:
        - name: secrets
          secret:
            secretName: farleaf
            items: [{ key: token, path: token }]
