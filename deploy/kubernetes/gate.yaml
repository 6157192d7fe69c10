# Gives each new pod a scheduling gate, while the ConfigMap wattlease/gate is closed to its namespace.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata: {name: wattlease-gate}
spec:
  failurePolicy: Fail
  reinvocationPolicy: Never
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, wattlease]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}
  matchConditions:
    - name: gate-is-closed
      expression: >-
        request.namespace in params.?data.?namespaces.orValue('').split(' ')
        || params.?data.?allBut.orValue('') != '' && !request.namespace.startsWith('kube-')
        && !(request.namespace in params.data.allBut.split(' '))
    - name: is-no-system-pod
      expression: >-
        !object.spec.?priorityClassName.orValue('').startsWith('system-')
        && !object.metadata.?ownerReferences.orValue([]).exists(owner, owner.kind in ['DaemonSet', 'Node'])
    - name: lacks-the-gate
      expression: "!object.spec.?schedulingGates.orValue([]).exists(gate, gate.name == 'wattlease/power')"
  mutations:
    - patchType: JSONPatch  # An ApplyConfiguration fails on a pod that names a variable twice.
      jsonPatch:
        expression: >-
          (has(object.spec.schedulingGates) ? [] : [JSONPatch{op: 'add', path: '/spec/schedulingGates', value: []}])
          + [JSONPatch{op: 'add', path: '/spec/schedulingGates/-', value: {'name': 'wattlease/power'}}]
    # Kubernetes refuses a gate on a pod that names its node. So it is tied to that node by affinity
    # instead, and tolerates the taints that only the scheduler would have minded.
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          object.spec.?nodeName.orValue('') == '' ? [] :
          (has(object.spec.affinity) ? [] : [JSONPatch{op: 'add', path: '/spec/affinity', value: {}}])
          + (has(object.spec.tolerations) ? [] : [JSONPatch{op: 'add', path: '/spec/tolerations', value: []}])
          + [JSONPatch{op: 'add', path: '/spec/tolerations/-', value: {'operator': 'Exists', 'effect': 'NoSchedule'}},
            JSONPatch{op: 'add', path: '/spec/affinity/nodeAffinity', value: {
              'requiredDuringSchedulingIgnoredDuringExecution': {'nodeSelectorTerms': [{'matchFields': [
                {'key': dyn('metadata.name'), 'operator': dyn('In'), 'values': dyn([object.spec.nodeName])}]}]}}},
            JSONPatch{op: 'remove', path: '/spec/nodeName'}]
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata: {name: wattlease-gate}
spec:
  policyName: wattlease-gate
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
---
# While the gate is closed, a pod's owner cannot take it off, change how the pod is paused, or give
# the pod more CPUs.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: wattlease-guard}
spec:
  failurePolicy: Fail
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, wattlease]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods, pods/resize], operations: [UPDATE]}
  matchConditions:
    - name: gate-is-closed
      expression: >-
        request.namespace in params.?data.?namespaces.orValue('').split(' ')
        || params.?data.?allBut.orValue('') != '' && !request.namespace.startsWith('kube-')
        && !(request.namespace in params.data.allBut.split(' '))
    - name: is-not-the-adapter
      expression: request.userInfo.username != 'system:serviceaccount:wattlease:adapter'
  validations:
    - message: wattlease holds this pod until the site has power for it
      expression: >-
        object.spec.?schedulingGates.orValue([]).exists(gate, gate.name == 'wattlease/power')
        || !oldObject.spec.?schedulingGates.orValue([]).exists(gate, gate.name == 'wattlease/power')
    - message: a promise to the grid counts on how this pod may be paused
      expression: >-
        ['wattlease/pause', 'wattlease/least-run', 'wattlease/least-speed', 'wattlease/longest-stall-s', 'wattlease/grace-s', 'wattlease/start-s', 'wattlease/probe-s', 'wattlease/deadline-s'].all(key,
        object.metadata.?annotations[?key].orValue('') == oldObject.metadata.?annotations[?key].orValue(''))
    - message: a promise to the grid counts on slicing this pod, and a deadline or a DaemonSet as its owner would end that
      expression: >-
        has(object.spec.activeDeadlineSeconds) == has(oldObject.spec.activeDeadlineSeconds)
        && (!object.metadata.?ownerReferences.orValue([]).exists(owner, owner.kind in ['DaemonSet', 'Node'])
        || oldObject.metadata.?ownerReferences.orValue([]).exists(owner, owner.kind in ['DaemonSet', 'Node']))
    - message: a promise to the grid counts on this pod's limit on CPUs, so make a new pod to have more
      expression: >-
        ['containers', 'initContainers'].all(kind, dyn(oldObject).spec[?kind].orValue([]).all(index, old,
        !old.?resources.?limits.?cpu.hasValue() || !quantity(string(
        dyn(object).spec[kind][index].?resources.?limits.?cpu.orValue('1M'))).isGreaterThan(quantity(string(old.resources.limits.cpu)))))
    - message: a promise to the grid counts on slicing this pod with the gang that it is in
      expression: >-
        oldObject.spec.?nodeName.orValue('') == '' || ['wattlease/gang', 'kueue.x-k8s.io/pod-group-name',
        'jobset.sigs.k8s.io/jobset-name', 'training.kubeflow.org/job-name', 'scheduling.k8s.io/group-name',
        'volcano.sh/job-name', 'kueue.x-k8s.io/workload'].all(key,
        object.metadata.?labels[?key].orValue('') == oldObject.metadata.?labels[?key].orValue('')
        && object.metadata.?annotations[?key].orValue('') == oldObject.metadata.?annotations[?key].orValue(''))
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: wattlease-guard}
spec:
  policyName: wattlease-guard
  validationActions: [Deny]
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
---
# Nor can a CronJob begin to replace its runs while it has one, whose node would need full speed.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: wattlease-cron}
spec:
  failurePolicy: Fail
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    resourceRules:
      - {apiGroups: [batch], apiVersions: [v1], resources: [cronjobs], operations: [UPDATE]}
  matchConditions:
    - name: gate-is-closed
      expression: >-
        request.namespace in params.?data.?namespaces.orValue('').split(' ')
        || params.?data.?allBut.orValue('') != '' && !request.namespace.startsWith('kube-')
        && !(request.namespace in params.data.allBut.split(' '))
  validations:
    - message: a promise to the grid counts on slowing this CronJob's run, so wait until that is over
      expression: >-
        object.spec.concurrencyPolicy != 'Replace' || oldObject.spec.concurrencyPolicy == 'Replace'
        || size(oldObject.?status.?active.orValue([])) == 0
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: wattlease-cron}
spec:
  policyName: wattlease-cron
  validationActions: [Deny]
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
---
# A pod that already waits for a node cannot be gated. The adapter lists it in the same ConfigMap,
# by the start of its uid, and the scheduler may not bind it to a node until it is off that list.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: wattlease-hold}
spec:
  failurePolicy: Fail
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, wattlease]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/binding, bindings], operations: [CREATE]}
  matchConditions:
    - name: gate-is-closed
      expression: >-
        request.namespace in params.?data.?namespaces.orValue('').split(' ')
        || params.?data.?allBut.orValue('') != '' && !request.namespace.startsWith('kube-')
        && !(request.namespace in params.data.allBut.split(' '))
    - name: names-its-pods-uid
      expression: size(object.metadata.?uid.orValue('')) >= 13
  validations:
    - message: wattlease holds this pod until the site has power for it
      expression: "!params.data.?held.orValue('').contains(object.metadata.uid.substring(0, 13))"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: wattlease-hold}
spec:
  policyName: wattlease-hold
  validationActions: [Deny]
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
---
# The adapter's right to patch pods is for taking our own gate off, and for nothing else.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: wattlease-ungate}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [UPDATE]}
  matchConditions:
    - name: from-the-adapter
      expression: request.userInfo.username == 'system:serviceaccount:wattlease:adapter'
  validations:
    - message: the adapter may change nothing in a pod's spec but its own gate
      expression: >-
        dyn(object).spec.transformMap(key, it, key != 'schedulingGates', it)
        == dyn(oldObject).spec.transformMap(key, it, key != 'schedulingGates', it)
        && object.spec.?schedulingGates.orValue([]).filter(gate, gate.name != 'wattlease/power')
        == oldObject.spec.?schedulingGates.orValue([]).filter(gate, gate.name != 'wattlease/power')
    - message: the adapter may change nothing in a pod's metadata
      expression: >-
        ['labels', 'annotations', 'finalizers', 'ownerReferences'].all(key,
        dyn(object).metadata[?key] == dyn(oldObject).metadata[?key])
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: wattlease-ungate}
spec:
  policyName: wattlease-ungate
  validationActions: [Deny]
---
# A pod of any namespace could take power that has been promised, so any may have to be let through.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: wattlease-ungate}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: wattlease-ungate}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: wattlease-ungate}
subjects: [{kind: ServiceAccount, name: adapter, namespace: wattlease}]
