{{- define "skyline.labels" -}}
app.kubernetes.io/name: skyline
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "skyline.nodeLabels" -}}
{{ include "skyline.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{- define "skyline.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "skyline.containerSettings" -}}
image: {{ required "image is required" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "skyline.configVolumes" -}}
- name: config
  configMap: { name: {{ .Release.Name }} }
- name: security
  secret: { secretName: {{ .Values.securitySecret }}, defaultMode: 0440 }
{{- end }}

{{- define "skyline.configMounts" -}}
- { name: config, mountPath: /etc/skyline/config, readOnly: true }
- { name: security, mountPath: /etc/skyline/security, readOnly: true }
{{- end }}

{{- define "skyline.claimSpec" -}}
accessModes: [ReadWriteOnce]
{{- with .className }}
storageClassName: {{ . }}
{{- end }}
resources:
  requests: { storage: {{ .size }} }
{{- end }}

{{- /* Describes the release's init job in the Kubernetes cluster, or is empty. */ -}}
{{- define "skyline.findInitJob" -}}
{{- $pattern := printf "^%s-init(-[0-9]+)?$" (regexQuoteMeta .Release.Name) }}
{{- $found := dict }}
{{- range (lookup "batch/v1" "Job" .Release.Namespace "").items }}
{{- if and (regexMatch $pattern .metadata.name) (not $found.hasSucceeded) }}
{{- $pod := .spec.template.spec }}
{{- $found = dict
      "name" .metadata.name
      "hasSucceeded" (gt (int (dig "status" "succeeded" 0 .)) 0)
      "image" (first $pod.containers).image
      "securitySecret" (last $pod.volumes).secret.secretName }}
{{- end }}
{{- end }}
{{- with $found }}{{ toYaml . }}{{ end }}
{{- end }}
