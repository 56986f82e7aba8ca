/** Certificates, tokens, JWTs and scopes, and the reloading of their files. */
package com.dellwyn.skyline.server.security;
