"""What the Kubernetes adapter and the slicers on its nodes both need of the API server."""
