{{- /*
This is no hook, because "helm install --wait" runs those only once the nodes are ready, which needs init.
A job that has succeeded stays as it is, so that no rollback creates it again. An upgrade replaces one that has not.
*/ -}}
{{- $job := include "skyline.findInitJob" . | fromYaml }}
{{- if and .Values.createCluster (or .Release.IsInstall $job) }}
{{- $name := printf "%s-init-%d" .Release.Name .Release.Revision }}
{{- $chart := . }}
{{- if $job.hasSucceeded }}
{{- $name = $job.name }}
{{- $chart = dict "Release" .Release "Values" (dict "image" $job.image "securitySecret" $job.securitySecret) }}
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  labels: {{- include "skyline.labels" . | nindent 4 }}
spec:
  backoffLimit: 3
  template:
    spec:
      {{- include "skyline.podSettings" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: init
          {{- include "skyline.containerSettings" $chart | nindent 10 }}
          args: [init, --config, /etc/skyline/config/{{ .Release.Name }}-0.json, --timeout, "900"]
          volumeMounts: {{- include "skyline.configMounts" . | nindent 12 }}
      volumes: {{- include "skyline.configVolumes" $chart | nindent 8 }}
{{- end }}
