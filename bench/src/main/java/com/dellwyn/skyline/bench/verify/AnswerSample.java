package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Subscribe;
import java.util.List;

/** An answer that a client held, with the query at the answer's revision. Only a window needs {@code totalCount}. */
public record AnswerSample(Subscribe query, int revision, List<Long> cut, List<Member> members, int totalCount) {}
