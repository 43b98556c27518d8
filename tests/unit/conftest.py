from hypothesis import HealthCheck, settings

# Hypothesis fails slow examples by default, and cluster tests load the machine meanwhile.
settings.register_profile("untimed", settings.default, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")
