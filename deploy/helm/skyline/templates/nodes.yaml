{{- /* A Parallel StatefulSet restarts its pods even if one with a lower index is down, which would cost the majority. */ -}}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- $job := include "skyline.findInitJob" . | fromYaml }}
{{- if and $running (or (not $job) $job.hasSucceeded) (not .Values.allowUnreadyNodes) }}
{{- $readyCount := int (dig "status" "readyReplicas" 0 $running) }}
{{- if lt $readyCount (int $running.spec.replicas) }}
{{- fail (printf "%d of %d nodes are ready, so an upgrade could stop a majority; repair the others, or set allowUnreadyNodes if this upgrade is the repair" $readyCount (int $running.spec.replicas)) }}
{{- end }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "skyline.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.nodeCount }}
  serviceName: {{ .Release.Name }}-peers
  # No node is ready before the others have started. Updates still restart one node at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "skyline.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "skyline.nodeLabels" . | nindent 8 }}
      annotations:
        checksum/settings: {{ toJson .Values.settings | sha256sum }}
    spec:
      {{- include "skyline.podSettings" . | nindent 6 }}
      terminationGracePeriodSeconds: 45
      # The configuration calls each pod a machine, which is true only with this rule.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "skyline.nodeLabels" . | nindent 18 }}
      containers:
        - name: node
          {{- include "skyline.containerSettings" . | nindent 10 }}
          args: [node, --config, "/etc/skyline/config/$(POD_NAME).json"]
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            {{- if and (dig "requests" "cpu" "" .Values.resources) (not (dig "limits" "cpu" "" .Values.resources)) }}
            # Without a limit, the JVM would count the host's cores.
            - name: CORE_COUNT
              valueFrom: { resourceFieldRef: { resource: requests.cpu } }
            - { name: JAVA_TOOL_OPTIONS, value: "-XX:ActiveProcessorCount=$(CORE_COUNT)" }
            {{- end }}
          ports:
            - { name: api, containerPort: 7400 }
            - { name: peer, containerPort: 7401 }
          # An update continues only once the restarted node reaches every partition. That can wait for an operator, for a day.
          startupProbe:
            httpGet: { path: /readyz, port: api, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 43200
          livenessProbe:
            httpGet: { path: /healthz, port: api, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          # The outage of one partition must not remove every node from the service.
          readinessProbe:
            httpGet: { path: "/readyz?scope=node", port: api, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{- toYaml .Values.resources | nindent 12 }}
          volumeMounts:
            {{- include "skyline.configMounts" . | nindent 12 }}
            - { name: data, mountPath: /var/lib/skyline }
      volumes: {{- include "skyline.configVolumes" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: {{- include "skyline.claimSpec" .Values.storage | nindent 8 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "skyline.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "skyline.nodeLabels" . | nindent 6 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "skyline.labels" . | nindent 4 }}
spec:
  selector: {{- include "skyline.nodeLabels" . | nindent 4 }}
  ports:
    - { name: api, port: 7400 }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "skyline.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "skyline.nodeLabels" . | nindent 4 }}
  ports:
    - { name: api, port: 7400 }
    - { name: peer, port: 7401 }
