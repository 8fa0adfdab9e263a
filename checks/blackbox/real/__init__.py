"""The checker's clients, faults and items on real guests and storage, which checks/real-promises runs."""
