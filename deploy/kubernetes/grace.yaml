# A pod stays sliced while it is deleted, so its save takes longer. This lengthens each new pod's
# grace period to match, and keeps the one that it asked for in the annotation wattlease/grace-s.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata: {name: wattlease-grace}
spec:
  failurePolicy: Ignore  # A pod that it misses is only capped.
  reinvocationPolicy: Never
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, wattlease]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}
  matchConditions:
    - name: its-namespace-is-sliced
      expression: "('least-run.' + request.namespace) in params.?data.orValue({})"
    - name: may-be-sliced
      expression: >-
        object.metadata.?annotations[?'wattlease/pause'].orValue('slice') in ['slice', 'freeze']
        && !object.spec.?priorityClassName.orValue('').startsWith('system-')
        && !object.metadata.?ownerReferences.orValue([]).exists(owner, owner.kind in ['DaemonSet', 'Node'])
    - name: needs-more-time
      expression: >-
        object.spec.?terminationGracePeriodSeconds.orValue(30) > 1
        && !object.metadata.?annotations[?'wattlease/grace-s'].hasValue()
  variables:
    - name: asked
      expression: object.spec.?terminationGracePeriodSeconds.orValue(30)
    - name: wish
      expression: object.metadata.?annotations[?'wattlease/least-run'].orValue('')
    - name: leastRun  # The pod's own if that is a share from 0.01 up, and else its namespace's.
      expression: >-
        double(variables.wish.matches('^0?[.]0?[1-9][0-9]*$')
        ? variables.wish : params.data['least-run.' + request.namespace])
  mutations:
    - patchType: ApplyConfiguration
      applyConfiguration:
        # The 4 s are for rounding, and for a deletion that comes just as a stall begins.
        expression: >-
          Object{
            metadata: Object.metadata{annotations: {'wattlease/grace-s': string(variables.asked)}},
            spec: Object.spec{terminationGracePeriodSeconds: int(double(variables.asked) / variables.leastRun) + 4}
          }
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata: {name: wattlease-grace}
spec:
  policyName: wattlease-grace
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
---
# A deletion that names a shorter period would thaw the pod, so none may while the gate is closed.
# One of 0 or 1 s asks for no save, and is let through.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: wattlease-grace}
spec:
  failurePolicy: Ignore  # No fault of this policy's may keep a pod from being deleted.
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, wattlease]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/eviction], operations: [CREATE]}
  matchConditions:
    - name: gate-is-closed
      expression: request.namespace in params.?data.?namespaces.orValue('').split(' ')
  variables:
    - name: named
      expression: >-
        request.operation == 'DELETE'
        ? request.options.?gracePeriodSeconds.orValue(0) : object.?deleteOptions.?gracePeriodSeconds.orValue(0)
  validations:
    - messageExpression: >-
        'a promise to the grid counts on slicing this pod, so give it its own grace period of '
        + string(oldObject.spec.terminationGracePeriodSeconds) + ' s, or delete it with --now'
      expression: >-
        request.operation != 'DELETE' || variables.named <= 1
        || variables.named >= oldObject.spec.terminationGracePeriodSeconds
        || !oldObject.metadata.?annotations[?'wattlease/grace-s'].hasValue()
    - message: a promise to the grid may count on slicing this pod, so evict it with its own grace period
      expression: request.operation == 'DELETE' || variables.named <= 1  # An eviction does not show the pod.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: wattlease-grace}
spec:
  policyName: wattlease-grace
  validationActions: [Deny]
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
