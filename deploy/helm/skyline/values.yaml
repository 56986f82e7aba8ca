# Required. The image that you have built from deploy/Containerfile.
image: ""

# At least 3. Drain the nodes with the highest ids before you lower it.
nodeCount: 3

# Runs "skyline init" at the first installation. Set it to false to install onto the volumes of an existing cluster, and
# after the first installation with a tool that renders every change as one, such as Argo CD.
createCluster: true

# An upgrade is refused while a node is not ready, because it restarts the others. Set this if the upgrade repairs that node.
allowUnreadyNodes: false

# Has ca.pem, node.pem, node-key.pem, gateway.pem, gateway-key.pem and token-hashes.properties.
securitySecret: skyline-security

# Further fields of each node's configuration, such as partition_count, jwt and policy.
settings: {}

# The heap is 65% of the memory limit. A node plans with the CPU limit, or else the request.
resources:
  requests: { cpu: "4", memory: 8Gi }
  limits: { memory: 8Gi }

storage:
  size: 50Gi
  className: ""

backup:
  # Empty turns backups off.
  schedule: "0 3 * * *"
  keepCount: 7
  # Has ca.pem and admin.token.
  secret: skyline-backup
  storage:
    size: 20Gi
    className: ""
