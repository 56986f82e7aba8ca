{{- if .Values.backup.schedule }}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .Release.Name }}-backups
  labels: {{- include "skyline.labels" . | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep
spec: {{- include "skyline.claimSpec" .Values.backup.storage | nindent 2 }}
---
# With WaitForFirstConsumer storage, "helm install --wait" would otherwise wait for the first backup to bind the claim.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-bind-backups-{{ sha256sum .Values.image | trunc 8 }}
  labels: {{- include "skyline.labels" . | nindent 4 }}
spec:
  template:
    spec:
      {{- include "skyline.podSettings" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: bind
          {{- include "skyline.containerSettings" . | nindent 10 }}
          command: [test, -w, /backups]
          volumeMounts:
            - { name: backups, mountPath: /backups }
      volumes:
        - name: backups
          persistentVolumeClaim: { claimName: {{ .Release.Name }}-backups }
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .Release.Name }}-backup
  labels: {{- include "skyline.labels" . | nindent 4 }}
spec:
  schedule: {{ .Values.backup.schedule | quote }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      template:
        spec:
          {{- include "skyline.podSettings" . | nindent 10 }}
          restartPolicy: Never
          containers:
            - name: backup
              {{- include "skyline.containerSettings" . | nindent 14 }}
              command: [/opt/skyline/deploy/rotate-backups]
              args:
                - /backups
                - {{ .Values.backup.keepCount | quote }}
                - --url=https://{{ .Release.Name }}:7400
                - --ca=/etc/skyline/backup/ca.pem
                - --token-file=/etc/skyline/backup/admin.token
              volumeMounts:
                - { name: credentials, mountPath: /etc/skyline/backup, readOnly: true }
                - { name: backups, mountPath: /backups }
          volumes:
            - name: credentials
              secret: { secretName: {{ .Values.backup.secret }}, defaultMode: 0440 }
            - name: backups
              persistentVolumeClaim: { claimName: {{ .Release.Name }}-backups }
{{- end }}
