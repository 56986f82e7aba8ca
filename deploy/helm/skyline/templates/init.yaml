{{- /* This is no hook, because "helm install --wait" runs those only once the nodes are ready, which needs init. */ -}}
{{- if and .Release.IsInstall .Values.createCluster }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "skyline.labels" . | nindent 4 }}
spec:
  backoffLimit: 3
  template:
    spec:
      {{- include "skyline.podSettings" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: init
          {{- include "skyline.containerSettings" . | nindent 10 }}
          args: [init, --config, /etc/skyline/config/{{ .Release.Name }}-0.json, --timeout, "900"]
          volumeMounts: {{- include "skyline.configMounts" . | nindent 12 }}
      volumes: {{- include "skyline.configVolumes" . | nindent 8 }}
{{- end }}
