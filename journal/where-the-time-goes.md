# Where the time goes

## The question for a larger machine

The last run of the whole reference hall was several releases ago, and no run has recorded the phases of each host, or
what the links waited for. Its 990 agents need about 50 GiB and 32 cores that run nothing else. One such machine answers this.
