"""Clusters' folders as earlier releases wrote them, which every later release must open."""
