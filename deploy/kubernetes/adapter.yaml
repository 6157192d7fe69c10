# The adapter's account and rights, and the two objects in which it keeps its state.
apiVersion: v1
kind: Namespace
metadata: {name: wattlease}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: adapter, namespace: wattlease}
---
# A lasting token, for adapters that run outside the cluster.
apiVersion: v1
kind: Secret
type: kubernetes.io/service-account-token
metadata:
  name: adapter
  namespace: wattlease
  annotations: {kubernetes.io/service-account.name: adapter}
---
# The gate is closed to the namespaces that the adapter lists here, under `namespaces`,
# to every other unless `allBut` is empty or lists it, and to the waiting pods
# that it lists under `held`.
# For grace.yaml, it says under `least-run.NAMESPACE` how deep a namespace's throttle goes.
apiVersion: v1
kind: ConfigMap
metadata: {name: gate, namespace: wattlease}
---
# Its annotation says which adapter is the active one.
apiVersion: coordination.k8s.io/v1
kind: Lease
metadata: {name: adapter, namespace: wattlease}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: adapter, namespace: wattlease}
rules:
  - {apiGroups: [""], resources: [configmaps], resourceNames: [gate], verbs: [get, patch]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], resourceNames: [adapter], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: adapter, namespace: wattlease}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: adapter}
subjects: [{kind: ServiceAccount, name: adapter, namespace: wattlease}]
---
# Pods of every namespace draw power, so the adapter reads them all.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: wattlease-read}
rules:
  - {apiGroups: [""], resources: [pods, nodes], verbs: [list, watch]}
  - {apiGroups: [batch], resources: [jobs, cronjobs], verbs: [list, watch]}
  - apiGroups: [admissionregistration.k8s.io]
    resources: [mutatingadmissionpolicies, mutatingadmissionpolicybindings, validatingadmissionpolicies, validatingadmissionpolicybindings]
    resourceNames: [wattlease-gate, wattlease-trial, wattlease-guard, wattlease-hold]
    verbs: [get]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: wattlease-read}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: wattlease-read}
subjects: [{kind: ServiceAccount, name: adapter, namespace: wattlease}]
---
# To let pods through the gate and raise Jobs' deadlines. A site that deletes the bindings
# wattlease-ungate and wattlease-lend binds this instead, in each namespace that opts in.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: wattlease-opt-in}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [patch]}
  - {apiGroups: [batch], resources: [jobs], verbs: [patch]}
