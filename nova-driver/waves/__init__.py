"""Set `compute_driver = waves.WavesDriver` in nova.conf to use this driver."""
from .driver import WavesDriver

__all__ = ['WavesDriver']
