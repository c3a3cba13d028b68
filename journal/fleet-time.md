# Where the fleet's time goes

**Questions.** Thirty-two cores carry a tenth of the fleet's load, and have neither its network nor its 1,200 peers. So only 40 machines can show:

1. How far each phase of the main job is from its limit, what the machines do meanwhile, and why the last ones are last.
2. Which code refuses calls long after any fault, which failed every run of [the busy fleet](fleet-anchors.md).
3. Whether 48 million messages a second hold through the loss and return of single machines.
