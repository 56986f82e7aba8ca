apiVersion: v2
name: skyline
description: A cluster of the probabilistic skyline engine
version: 1.0.0
