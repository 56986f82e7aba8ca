{{- if lt (int .Values.nodeCount) 3 }}
{{- fail (printf "nodeCount is %v, but must be at least 3" .Values.nodeCount) }}
{{- end }}
{{- $domain := printf "%s-peers.%s.svc" .Release.Name .Release.Namespace }}
{{- $seeds := dict }}
{{- range $id := until 3 }}
{{- $_ := set $seeds (toString $id) (printf "%s-%d.%s:7401" $.Release.Name $id $domain) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "skyline.labels" . | nindent 4 }}
data:
  {{- range $id := until (int .Values.nodeCount) }}
  {{- $pod := printf "%s-%d" $.Release.Name $id }}
  {{- $settings := dict
        "node_id" $id
        "cluster_name" $.Release.Name
        "machine" $pod
        "public_address" "0.0.0.0:7400"
        "peer_address" "0.0.0.0:7401"
        "advertised_public_address" (printf "%s.%s:7400" $pod $domain)
        "advertised_peer_address" (printf "%s.%s:7401" $pod $domain)
        "seeds" $seeds
        "initial_node_count" $.Values.nodeCount
        "data_dir" "/var/lib/skyline/data"
        "security_dir" "/etc/skyline/security" }}
  {{ $pod }}.json: {{ mergeOverwrite $settings $.Values.settings | toJson | quote }}
  {{- end }}
